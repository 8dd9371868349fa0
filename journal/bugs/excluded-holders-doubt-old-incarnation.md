# An answer about a worker's third incarnation can be unreliable in a calm fleet, with only three holders left out

- Rank: 3
- State: open
- Found by: the simulator, with seed 830012058 on 5e80dff8
- Promises: the limit that `freshest` can leave out three workers before it may be in doubt
- Test: none. That seed takes another course on later commits
- Cost: leave out fewer

## How it shows

An observer asks about a subject's third incarnation by name, and leaves out three of its four holders. The answer names the fourth, rightly, but has the doubt `excluded`. No answer is wrong.

## Cause

The last canvass had omitted that incarnation, so its floor stayed at what two of those left out hold. Nothing then proves that no other worker has more than the fourth. [The trace](../seeds-that-fail.md#an-excluded-answer-in-a-calm-fleet) has the numbers.

## What to try

Stage it on the rig, and see whether the next canvass ends the doubt. If so, it should be `awaited`, which tells the caller to ask again.
