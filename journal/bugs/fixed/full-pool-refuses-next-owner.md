# A full pool of contacts refuses a column's next owner that is ahead of the record

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), with a pool of 24
- Promises: promise 7 of the manual
- Test: `FullPool.ANextOwnerThatIsAheadOfTheRecordWaitsForAPlace`
- Cost: none

## How it showed

All of a new job's messages to a running receiver failed until their session was reset. Their outcomes were true. The first had come while the receiver's pool was full, and its machine lacked the entry that reused the column.

## Cause

`Port::add_contact` knew that a forgotten column may have a next owner. But if it found no place, `Inbound::status_of` answered `forgotten`, which a sender takes as final.

## Fix

Both ask `Contacts::is_shut_out`. The answer is now the one that a free place would have given: all that the retired owners can have sent counts as accepted. Nothing is queued without a contact, so nothing can come twice.

`Fates::on_asks` still ignores such a sender. That is not final, and the entry or a place ends it.
