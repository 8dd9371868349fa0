# Quick jobs leave no room for the next

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), whose part was bounds and bad input
- Promises: Y6, Y4
- Test: `DepartedMailbox.*`, and `test_jobs_that_have_retired_make_room_for_the_next`
- Cost: on a full machine, a message that reaches a departed worker over 2 s late is `unknown`, where it was `not_delivered`

## How it showed

After 26 of them, one at a time, a join waited on a machine where nothing ran.

## Cause

A retired worker's mailbox is kept for twice `delivery_timeout`.

## Fix

When a newcomer waits, such a mailbox goes once the machine of each of its senders has been heard for 2 s since it was last owed a status. One that dropped messages stays, since its senders must ask which, and so does one whose last version is still being handed on.

Freeing it at once would turn confirmed messages `unknown` whenever a sender's machine is away just then. A full machine so takes about 13 jobs a second.
