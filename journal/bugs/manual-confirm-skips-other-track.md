# A `manual` confirm leaves out the sender's earlier messages on the other track

- Rank: 3
- State: given up
- Found by: an independent tester (a model), whose part was messages
- Promises: M17
- Test: tests/bugs/manual-confirm-skips-other-track.sh, expected to fail
- Cost: none

## How it showed, and its cause

**Takes** plain use: a batch reader with the default `receive`, and one urgent message or request among ordinary ones.

**Promise** M17: "a `manual` confirm covers that sender's earlier ones, except those rejected." worker.hpp and api.md say "that sender's", and name no track.

**Seen** One urgent and three ordinary messages of one sender, and a confirm of the last: the urgent one had no outcome until the reader closed, and was then `unknown`; `close` failed with `unsettled`. 3 of 3. Control (four ordinary ones): all delivered, 2 of 2.

**Cause** (read) `Endpoint::confirm` goes to `reader_of(id)` alone, and each track has its own `Unconfirmed`. The other way round is worse: if a batch ends with an urgent message, none of its ordinary ones is confirmed.

**The finder's idea for a fix** Covering both tracks would be wrong for a program with a thread on each. So probably say "that channel's earlier ones" in worker.hpp, api.md and the bindings, and show a batch that keeps the last id of each sender and track. The script must then confirm one for each track.

## Fix

We built the plain one: a `manual` confirm also covers all that has been received from that sender on the other track. A batch reader that answered a request, confirmed it and crashed then had its uncommitted message reported as `delivered`. So it was undone, and `EndingWaits.AManualConfirmOfARequestCoversNoOrdinaryMessage` guards against it.

The same calls come from a program that has finished with the other track's messages and from one that has not, so any rule that covers them can give a false `delivered`. The documents say what the code does, and the script stays.

| Option | What goes wrong |
|---|---|
| Cover both tracks | With a thread on each, one confirms the other's unfinished work |
| Cover what one `From::any` loop has received | A batch reader answers a request in the middle of a batch, and settles it, as the manual says to. That would confirm the uncommitted batch, and a crash would lose it |

As it is, the error is on the safe side: the message is `unknown`, and `close` fails with `unsettled`. Confirm the last message of each sender on each track.
