# A machine that runs on behind a cut hands over its kept queue after its clone has read later messages

- Rank: 1
- State: impossible
- Found by: the author of [the fix for a paused original](fixed/clone-and-original-read-out-of-order.md), and then staged
- Promises: B4
- Test: tests/bugs/cut-off-original-reads-out-of-order.sh, expected to fail
- Cost: switch a machine off before you start its clone

## How it shows

A worker's queue waits on a machine that is cut off. Its clone starts, and the worker reads 4, 5 and 6 there. Then it starts on the original, and reads 1, 2 and 3. None comes twice.

## Why no fix exists

As for [its numbers](original-starts-below-its-clone.md), the original sees only a cut, in which a worker must be able to restart and keep its backlog.
