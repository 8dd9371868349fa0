# After two recoveries from one backup, the other history's older version wins as sure

- Rank: 1
- State: open
- Found by: an independent tester (a model)
- Test: none yet
- Cost: none

## How it shows

Promise (docs/promises.md 8; operations.md: "A worker that has saved since the recovery stays where it is, and keeps that state").

Steps: a fleet of three is recovered from one disk's backup. A fourth machine joins, and a worker moves there and saves. With that machine off, the
fleet is recovered from the same backup again, and the worker saves. No disk is harmed after that. The fourth machine returns, and the agents log
"run hearsay fleet recover where the right one is". The operator does so, in the history that saved last. From then on every fetch surely gives the
other history's older version. CONTROL=1 leaves out the first recovery, and the save is then kept.

## Cause

Cause (read): histories of one founding are told apart by their count of recoveries, and these two have one each. So neither `has_saved_since`
(record/lost_changes.cpp) nor `has_left_behind` (state/store_histories.cpp) sees the save. The lost move is made again, and its copy ranks higher.
