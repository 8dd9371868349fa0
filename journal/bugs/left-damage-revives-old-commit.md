# After a damaged log is left behind, a returning disk can give an older commit as its last

- Rank: 1
- State: open
- Found by: an independent tester (a model), on real programs
- Promises: J4. It takes the same bad page on all three keepers
- Test: tests/bugs/left-damage-revives-old-commit.sh, expected to fail
- Cost: none

## How it shows

A keeper is off while a log saves two more commits. A successor replaces the log. Its last page goes bad on all three keepers, so a change of set [leaves that incarnation behind](fixed/bad-page-of-replaced-log-stops-saves.md). The absent keeper returns as the worker's home, and `--incarnation` gives its older commit as the last. The newest state stays right.

## Cause

Leaving it behind leaves no trace, unless a later head outlives it.

## What is fixed

A log that replaces a log now always does, and the tester's script holds. By reading, the fault remains where the log was replaced by published state, or by a worker of 0b717b7d. A published version has no room for that mark, so the record would have to keep it.

The script has since been changed to replace the log by published state, and shows that on the real programs.
