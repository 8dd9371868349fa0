# One job in hand at a crash makes a thousand later, confirmed messages `unknown`

- Rank: 3
- State: open
- Found by: an independent tester (a model), whose part was leads from reading
- Promises: M8
- Test: tests/bugs/confirmed-behind-unsettled-is-unknown.sh, expected to fail
- Cost: none

## How it showed, and its cause

**Takes** An ordinary fault, under `Confirm::individual`.

**Promise** The table of promise 4: "The receiver crashes or closes: Confirmed: `delivered`". A note under it, and M8, allow this.

**Seen** 1,000 messages that had been confirmed for 3 s were `unknown`: 2 of 2. Control (the long job comes last): `delivered`, 2 of 2.

**Cause** (read) Confirmations out of turn live only in the process's `Unconfirmed`. The mailbox has one mark for a channel (`InboxReader::release_settled`).

**The finder's idea for a fix** Keep the few unsettled ranges in the mailbox, or put the exception in the table's row and drop this script.

## Fix

None has been tried yet.
