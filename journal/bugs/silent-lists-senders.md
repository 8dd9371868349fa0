# Reliable `silent`, by life and by state, lists workers whose messages are being read

- Rank: 2
- State: open
- Found by: an independent tester (a model), known
- Promises: B9, K2
- Test: tests/bugs/silent-lists-senders.sh, expected to fail
- Cost: none

## How it showed

With 8 of 24 agents sharing 2% of a core, a third of the reliable answers listed a worker as `machine_unheard`, though a fresh message of it had been read on some machine.

## Cause

A verdict on a machine rests on its own bulletins, and a starved agent's few turns can get messages out but no timely bulletin to the asker.

## Fix

Not tried, for lack of time. No worker is blamed: the cause says that it may be running. A claim about a subject's new event could stand as its sign of life, but claims date the learning and not the event, so that needs care to keep ages from looking short.
