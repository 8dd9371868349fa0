# Just after a boot, a reliable `silent` by state can leave out a worker that was never heard

- Rank: 3
- State: open
- Found by: the simulator
- Promises: L3, K2
- Test: none: seed 90012058 on 800e4bc shows it, and later commits have shifted that run
- Cost: none

## How it showed

`missed state flag`, 1.3 s after the machine started, in one seed of 26,000.

## Cause

A new boot vouches for no silence until it has caught up with the others' claims, which took 1.5 s with that seed's pages of 32 bytes. It is like [known bug 19](../known-at-0.3.0.md).

## Fix

Not tried.
