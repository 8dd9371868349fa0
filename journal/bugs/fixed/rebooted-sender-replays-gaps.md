# A rebooted sender was refused with `outcomes_unread` while the gaps of its lost boot were replayed

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), core
- Promises: M2, M27
- Test: `EarlierMessages.OfALostBootAreNotSettledAgain` in tests/sim/earlier_messages_test.cpp
- Cost: none

## How it showed

Its predecessor had left 100,000 gaps. Of 199 sends 198 were refused, and `outcomes` was empty each time.

## Cause

The new channel began at mark zero, so it asked for every fate since the beginning. The worker threw those away, but only a ring at a time.

## Fix

As for [rebooted-sender-never-times-out](rebooted-sender-never-times-out.md).
