# One bounded table of outcomes at each end

The problem: a fate could lie in seven stores, and three of them (the gap archive, its notes and its spill stream) were a small
database of 718 lines. They kept about two million unread expiries exact, and had two open bugs by design: their memory
[came on top of the least bound](bugs/fixed/least-bound-has-no-room-for-backlogs.md), and a full archive
[stopped its channel](bugs/fixed/one-unconfirmed-stops-channel.md). `reject` needed a fourth, since the archive coded gaps as steps in
the order of reading, and rejections come in any order.

## What it is now

Each end has a small ring that the worker touches, and behind it an `OutcomeTable` that only the agent does. It is the same class
at both ends: ranges with a fate, in pages of the mailbox, from one budget for the machine. A rejection is a gap whose fate is
`unknown`. The worker logs it before `confirmed` passes it, and the agent loads `confirmed` before it looks at the log, so no
crash and no race gives `delivered`.

| A full table | What gives way |
|---|---|
| At the sender | Nothing. The fates wait at the receiver, and the channel refuses sends |
| At the receiver, for a sender that has learnt of a gap within 2 s | The reader waits |
| For any other sender that has an equal share or more | Its oldest gaps become one `unknown` |

## Options

| Option | Why not |
|---|---|
| Slow the sender when the table fills, as the archive did | A backlog that is already queued makes its gaps when it is read, so only slowing the reader keeps those exact. And behind an unsettled message the sender can never catch up, which was the second bug |
| A table that the worker writes, and no ring | It must be allocated whole in both bounds, so a compact mailbox would have 16 ranges. The worker cannot tell who is in reach |
| Give up by raising a mark, with no merge | The mark passes the long job at the front, which then ends `unknown` while it is still being worked on |
| An equal part of the budget for each table | One queue is in trouble at a time. With half of what the others leave, it has 8 times as much among 8 workers |
| Let the sender read its table, and delete the rings of 8 runs | Those rings are what lets a channel fail while another has filled the table, or the run folder is full |

So the rings stay, and `outcomes` carries on from them into the table. It copies the pages with `pread`, since the agent may free them
at any time, and takes only places that read the same twice.

## Costs

- A range takes 124 bytes with its index, where a gap took about 2 on disk. In the simulator's small fleet, a sender that reads no
  outcome now has 37,000 gaps kept exact, and 12,800 if its receiver's run folder is full. It had about two million.
- A reader waits 2 s before it gives up on such a sender, and its other senders wait with it.
- Tests that demanded exact fates for 50,000 to 150,000 unread gaps now demand them for what the tables hold, and beyond that no false
  outcome and no lost message. A sender that reads them is tested with 600 times what its table holds, and with no table.

## Wrong guesses

- The first rule took from whichever sender had the most gaps. With thousands of dead senders that have one each, that is the one
  healthy sender, as soon as it has two. Hence the equal share, and the time of grace.
- At first only the rings reached the worker, 8 runs of a channel for each call, which was put down as a matter of speed. An independent
  tester (a model) showed otherwise: a sender that looked ten times a second got 2,984 of 20,000 as `unknown`, and one that looked 50 times held its
  reader to 400 messages a second.
- Half of what the others leave is nothing after eight tables whose senders have crashed. The same tester got 277 of 300 `unknown` between
  two healthy workers. A table that nobody takes from now gives pages to one under half its size.
- A gap that ended past the reading used to be left out of an answer whole. A merged one can hold rejections before the reading,
  so it is now cut there.
