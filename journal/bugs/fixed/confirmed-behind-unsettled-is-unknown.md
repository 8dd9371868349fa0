# One job in hand at a crash makes a thousand later, confirmed messages `unknown`

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), whose part was leads from reading
- Promises: M8
- Test: `Rejecting.ThoseConfirmedBehindOneInHandAtACrashAreDelivered` in tests/sim/rejections_test.cpp
- Cost: 1 KB a track in each mailbox, and a search of up to 32 places for each confirm out of turn

## How it showed, and its cause

**Takes** An ordinary fault, under `Confirm::individual`.

**Promise** The table of promise 4: "The receiver crashes or closes: Confirmed: `delivered`". A note under it, and M8, allow this.

**Seen** 1,000 messages that had been confirmed for 3 s were `unknown`: 2 of 2. Control (the long job comes last): `delivered`, 2 of 2.

**Cause** (read) Confirmations out of turn live only in the process's `Unconfirmed`. The mailbox has one mark for a channel (`InboxReader::release_settled`).

**The finder's idea for a fix** Keep the few unsettled ranges in the mailbox, or put the exception in the table's row and drop this script.

## Fix

The mailbox keeps up to 32 runs of messages that were confirmed out of turn, for each track. Once the reader has ended, the agent and the successor both leave those out of what is `unknown`. A gap outweighs a run, so a rejection always stands.

Each job in hand starts at most one run, as does each rejection or expiry behind it. Past 32 the shortest gives way, and its messages are `unknown` after a crash, as before. We keep the confirmed runs and not the unsettled ones, so that running out of places errs on the safe side.

A compact mailbox has none. With them, 1,000 workers on one machine no longer fitted the least bounds of an earlier release.
