# A machine that runs on behind a cut hands over its kept queue after its clone has read later messages

- Rank: 1
- State: open
- Found by: the author of [the fix for a paused original](fixed/clone-and-original-read-out-of-order.md), and then staged
- Promises: B4
- Test: tests/bugs/cut-off-original-reads-out-of-order.sh, expected to fail
- Cost: switch a machine off before you start its clone

## How it shows

A worker's queue waits on a machine that is cut off. Its clone starts, and the worker reads 4, 5 and 6 there. Then it starts on the original, and reads 1, 2 and 3. None comes twice.

## Why a fix costs availability

As for [its numbers](original-starts-below-its-clone.md), the original sees only a cut, in which a worker must be able to restart and keep its backlog.

## A rule that was tried

Waiting is safe in both histories, so `CloneDoubt` could also begin once most witnesses have been unheard for a second. The simulator's staged tests pass with that. It was not taken yet: a worker with a backlog could not restart behind any cut, or while most witnesses are down, and a reader that stays open on the original is not covered.

[A trial](../trials/doubt-behind-a-cut.patch) of that rule broke no staged test that was run, but holds up any restart with a backlog behind a cut. The script was not run on it.
