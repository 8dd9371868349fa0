# `--safe-to-stop` says no, with a false reason, while many listed machines have never started

- Rank: 3
- State: open
- Found by: an independent tester (a model), breaking fixes
- Promises: U5
- Test: `tests/bugs/safe-to-stop-counts-never-started.sh`
- Cost: none

## How it showed

Five machines ran, and four more had been added ahead of their delivery. The advice said that a machine would save nothing after a boot, which was untrue.

## Cause

[An earlier fix](safe-to-stop-ends-all-saving.md) counts every machine that is not heard. The agent leaves out those that have never started, and the command cannot see which they are.

## Fix

Not tried. The agent should give the verdict. The earlier fix stays, since its bug stopped all saving.
