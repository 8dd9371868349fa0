# A retired worker's channels end with it

The owners of a column share one contact in each mailbox, and one numbering at each sender. Marks rank by incarnation, so order and duplicates took care of themselves. Everything else that went by column passed from one owner to the next: what was in hand, what waited, and what was owed.

**Nothing that a retired worker sent, was sent or was owed touches its column's next owner.**

| Side | How |
|---|---|
| Receiver | A letter and a reading name their sender's reuses, and `Unconfirmed` goes by public id. At the next owner's first letter, or when the agent wants the contact back, what is in hand moves to `RetiredSenders` |
| Sender | Unsent messages for a retired worker fail at once. A send to the next owner first reads every fate that the agent has, and the agent then gives up the rest. A debt of a row is cleared |
| Its machine | Its mailbox goes as soon as the next owner comes there, once its messages have left |

## Choices

- **A contact for each owner** would be cleanest, but rewrites every table of channels.
- **`confirmed` may not simply pass the old owner's messages.** One that was removed for its absence still runs behind its cut, and would be told `delivered`. So they are logged as a gap first, and it hears `unknown` even of those that are confirmed later.
- **One saved range in each contact** would have cost 64 bytes a contact, and could not hold a third owner. The table costs nothing until it is used. Past its 4,096 places, or with a full run folder, `left_unsettled` leaves a retired sender out. No outcome depends on it.

## What is held up

A stopped agent keeps messages for as long as it is down, so nothing may rest on how long they can be under way, or on how few owners a column has had since.

- **A contact that is taken back leaves a floor.** Each owner of a column has its own span of incarnations, so the floor is where the present owner's begins, or the next one's if it has retired. The view keeps the highest so far, in a word that it had anyway. All below it counts as accepted, and its sender is told `unknown`. A contact is taken back only if the floor covers its mark, since the next owner's messages can come before its entry.
- **A message is for the owner that its sender last turned to**, if its envelope's eight bits agree. From the 256th reuse on, one that the worker has already reported may be for an earlier owner, and counts as that unless its channel has left for the latest. [A close reports messages too](../bugs/fixed/closed-senders-message-blocks-reused-column.md). These facts were in the mailbox already, so workers of the last release need no change.

Folding a retired sender's contact would keep its true mark, but at 84 bytes for each id in each mailbox, which the memory plan lacks. The floor's price is that a message which was held up across a reuse fails, even if this receiver never heard from that owner.
If a recovery undoes a retirement, [the floor stays](../bugs/fixed/revived-senders-message-comes-twice.md).

`--churn` now strands messages in a third of its seeds. Without the floor, 2 of the first 100 fail. A first form, which waited for the sender to be removed for its absence, failed none: its readers seldom lived so long.

## Why the simulator missed it

With `--churn`, a worker confirms each message before it takes the next, and never calls `left_unsettled`. That is still so. tests/sim/reused_channels_test.cpp stages the cases instead. It also showed that a message which lay unread through two reuses named a sender that never existed.
