# Just after its machine reboots, a worker is reliably listed as unheard for 6.7 s, though its message was read 0.7 s ago

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), core
- Promises: K2, L11, L12
- Test: `Grounds.AMachineThatHasJustBootedDoesNotSayWhoWasUnheardBefore` in tests/sim/testimony_test.cpp
- Cost: none

## How it showed

Just after its machine rebooted, a worker was reliably listed as unheard for 6.7 s, though its message had been read 0.7 s before.

## Cause

The new agent knew nothing of that message, and its fresh report was paired with the old one's time.

## Fix

Until a new boot has caught up with other machines' claims, it reports that its workers may have been heard. The test failed before the fix, and the script holds now.
