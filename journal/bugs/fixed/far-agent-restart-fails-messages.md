# Over a round trip of 2 s, a short restart of an agent failed the messages to its machine

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), fixes to messages
- Promises: M15
- Test: `OfSeconds/LongWay.FailsNoMessageInAShortRestartOfAnAgent` in tests/sim/long_ways_test.cpp
- Cost: Messages to a far machine that is really gone fail up to four round trips later, and never more than 10 s

## How it showed

An agent was away for 0.1 s. All of 20 messages sent in the next 2 s failed.

## Cause

The timeout allowed a fixed time for a new route, but a dial, its greeting and the link states take about four round trips.

## Fix

It allows four times the machine's [transit](../../rules/distance-is-no-silence.md) as well, which is nothing for a near one. The test failed before the fix, at 2 s.
