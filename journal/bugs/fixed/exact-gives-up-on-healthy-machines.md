# With several callers at once, `freshest_exact` gives up after 0.2 s on machines that are in reach

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), knowledge and answers
- Promises: A10
- Test: `Recalling.OverlappingExactQuestionsWaitForEveryMachineInReach`
- Cost: While two are under way, a further exact question waits up to 0.2 s to begin

## How it showed

With 16 callers and a round trip of 240 ms, nearly every call listed healthy machines as unanswered.

## Cause

Each tick began a canvass, and the eighth ended the first to have its place.

## Fix

Questions gather until a place is free, or the oldest is overdue.
