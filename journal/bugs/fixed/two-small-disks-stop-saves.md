# Two small disks copy a log in turn for ever, while a large one is never asked

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), on real programs
- Test: `SmallDisks.CopyNothingOfALogThatDoesNotFit` in tests/sim/log_disks_test.cpp
- Cost: a long copy may first list the folder

## How it showed

Two machines without room for a log copied it in turn for ever. A third with room was never asked, and nothing was saved.

## The cause

A machine that refuses rests for 2 s at most, since a refusal comes at once. For a log it came only when the disk was full.

## The fix

The gate compares what a long copy lacks with the free room and the dead files, before it begins and as it goes. So a refusal does come at once, and the agent logs how much it lacks.

Remembering refusals at the asker was not needed: asking again costs a round trip, and shows at once when room has come.
