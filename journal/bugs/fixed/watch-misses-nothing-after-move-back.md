# A watch says `missed` when a worker moves back to a machine, though it has missed nothing

- Rank: 3
- State: fixed
- Found by: the simulator
- Promises: L17
- Test: `PresenceOfAWorker.AWatchMissesNothingOfAWorkerThatMovesBack` in tests/sim/presence_test.cpp
- Cost: `restarts` starts again at 0 after a move back, as it did after any other move. Two moves with no start between them give `missed`

## How it showed

The `watch` check had taken every `missed` for justified. Once it asked for an incarnation of which the watch had not been told, 14 of 400 seeds failed. It was never released.

## Cause

[A watch finds skipped starts](watch-drops-incarnations.md) by the count of restarts. A machine kept that count while the worker was away, and the others could not tell how much of it they had seen.

## Fix

The counts of restarts and crashes belong to one stay: a start with other `moves` clears them. The roster compares two counts only within a stay.

One seed in 500 then showed a second way. A worker's new machine spoke for it before its old one, which was cut off, had told of one more start. The roster had lost the old count by then, so `Changes` now keeps it.

Another showed a stay that no other machine had heard of. No count tells whether the worker ran in it, so two moves between two known starts always give `missed`. An unheard last start on the machine that a worker leaves is still told by nobody, as after a loss of power.

`AWatchSaysWhenItHasMissedAStay` fails without that rule. `AWatchMissesNothingOfAStartOnAMachineThatHasYetToLearnOfAMove` fails without the count that `Changes` keeps, if [a later fix](watch-says-missed-after-agent-restart.md) is taken out too.
