# After 1,591 days of uptime, every sampled message reset its session as malformed

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), stress
- Promises: A9, H18
- Test: `Channels.YearsOfUptimeMakeNoRecordMalformed` in tests/sim/queue_trouble_test.cpp
- Cost: none

## How it showed

With a clock past 4.36 years, there were 48 malformed records and resets in 6 s.

## Cause

A trace's instant was read with the bound for one part of a wait.

## Fix

It has the bound of an instant, 34 years. The test failed before the fix. The script failed before, and holds now.
