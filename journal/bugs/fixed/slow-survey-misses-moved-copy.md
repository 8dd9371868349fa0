# A slow survey misses a version that moved to a machine which had already answered

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), as a lead; shown in the simulator by the model that fixed it
- Promises: S4
- Test: `LateWordOfFive.ASlowSurveyDoesNotGoByAMachineThatCaughtUpMeanwhile` in tests/sim/late_word_test.cpp
- Cost: a byte or a few in each answer. With two machines away, a fetch asks again if a third catches up during its survey

## How it showed

A keeper answered that it lacked a version, and the asker was paused. The keeper got the version. Its stand-in dropped it, and that agent restarted. The two other holders died, and the asker woke. It missed only two machines, and the fetch said `empty`.

## Cause

Each answer has the age of the last drop, so that such a survey is run again. A new agent knows of no drop. Likewise, by reading, a machine that loses its disk catches up without a version that three others have by then.

## Fix

Each answer also says how long its agent has been caught up. One that has not been so since the survey began counts as in doubt. To run the survey again would let an agent that keeps restarting hold up every slow fetch.
