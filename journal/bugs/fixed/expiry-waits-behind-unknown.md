# An expired message got no outcome while an earlier one that had ended `unknown` sat in a paused receiver's queue

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), core
- Promises: M9
- Test: `EarlierMessages.ThatAreUnknownKeepNoneFromExpiringAndAreStillRead` in tests/sim/earlier_messages_test.cpp
- Cost: One more question for each status of such a channel. Sweeps read past the letters that were given up

## How it showed

The receiver made no calls, and its agent had been away for longer than the timeout. A later message had no outcome 19 s after it expired.

## Cause

The agent voids only the front of a channel, and the old letter had to stay. The receiver did not know that its sender had given that one up.

## Fix

A sender that has settled more than the receiver has passed asks for fates, which tells the receiver how far. The sweep then looks past those letters, and reports the expired ones behind them without voiding any.
That is safe since the worker reads the clock after it takes a letter. To void the old letter too would have been simpler, but it may still be read, and a quicker outcome is not worth a message.
