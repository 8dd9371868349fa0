# When a spilled queue was lost, the rises that its messages named went unnamed, and no message had `entries_cut`

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), history
- Promises: K32, K33, M14
- Test: `TroubledQueue.RisesThatLostLettersNamedAreSaidToBeCut` in tests/sim/queue_trouble_test.cpp
- Cost: none

## How it showed

The receiver's row had risen, none of the 405 messages that it then read named that worker, and none had `entries_cut`.

## Cause

Only a letter that was seen to be dropped set the flag.

## Fix

Damage no longer ends the queue's binding. Every channel is voided up to what it has accepted, as by a purge, so the lost letters are gaps. If the worker wants names, that sets the flag. The test failed before the fix. The script failed before, and holds now.
