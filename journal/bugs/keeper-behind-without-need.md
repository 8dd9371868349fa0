# After machines fail in a large fleet, a keeper can be marked `behind` for just over a second without need

- Rank: 3
- State: open
- Found by: the simulator
- Promises: S34
- Test: `Simulator.KeeperBehindWithoutNeed` in tests/sim/CMakeLists.txt, expected to fail
- Cost: none yet

## How it showed

`feed age`, in about one seed in 5,000, such as 71001022. It is like [known bug 18](../known-at-0.3.0.md).

## Cause

Not traced. The mark errs on the safe side.

## Fix

The fix of [recount-holds-up-a-gap](recount-holds-up-a-gap.md) took that seed from 1.05 s to 1.005 s, and no further.
