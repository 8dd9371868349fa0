# Dropping messages: expiry and purge

## The problem

A reader that comes back from a long stall must read its whole backlog before anything fresh. The only
way out was to restart it. A message that is dropped instead must never be handed over afterwards, and its sender must be told
`not_delivered` truly, even if the reader is paused, the agent is dead, or the queue holds millions on disk.

Two things stood in the way. A worker reads its ring without its agent, so the agent cannot simply remove a letter. And a status
said "all up to here is delivered" with one mark, which cannot describe holes.

## Who drops

| Option | Why not, or why |
|---|---|
| Only the worker, as it reads | A paused reader's senders hear nothing, and its disk is never freed |
| Only the agent | With the agent dead or slow, `receive` would hand over an expired message |
| Both, settling each letter by a compare-and-swap on it | A spilled letter has no word in shared memory, and every receive would pay a locked instruction |
| **Both, by a mark for each channel** | The worker claims a letter and then looks at the mark; the agent stores the mark and then looks at the claim. One of them sees the other |

These were compared on paper, and only the last was built. A mark drops only the front of a channel. That is enough for outcomes, which
come in order anyway, and the worker skips an expired letter further back when it reaches it. A queue that has never had a
drop costs `receive` one load of a flag.

A purge is an order in the mailbox (a sender and a time), and not a request to the agent. So it holds from the moment that it is written, with
or without an agent. The agent's sweep reads the spill through the window that refills the ring, and so needs no memory of its own.

## How the sender hears

| Option | Why not, or why |
|---|---|
| A ring of dropped ranges for each channel | Its size is paid for every pair of workers, and a full ring would stop the reader for a sender that is cut off |
| Checkpoints kept by the sender | Only the receiver knows which side of its expiry a message was read on |
| **One log of 1,024 gaps for each mailbox, and the sender asks** | A status carries only the last dropped mark. The receiver keeps nothing for a question, so a lost record or a restart changes no outcome |

A run of any length is one gap, so only a reader that hovers at the edge of expiry makes many. But that is the very reader that
expiry is for, and the first design failed it in four ways with no fault at all.

| What happened | Now |
|---|---|
| The log overwrote its oldest entries, so a sender 1,023 gaps behind was told `unknown` | The agent moves gaps to an archive, and the worker waits for that rather than overwrite one |
| A message in the hands of a handler for `delivery_timeout` was called `unknown`, so that word of those behind it need not wait. A slow handler looks just like a paused one | They wait. Outcomes come in order |
| A channel refused sends at three unread failures: most of 6,000, for a sender that read its outcomes ten times a second | On a channel with expiry, the worker moves failures to its log by itself, until 512 wait |
| A message that left and was turned away by a full queue had no outcome for as long as the queue stayed full, since only the receiver can say that it has no copy | The question for fates says how far messages have expired. A receiver that has accepted none of them says `not_delivered`, and need remember nothing: a late copy has expired too |

| Where the gaps wait | Why not, or why |
|---|---|
| In a larger log | Any size is too small for a queue that is as long as the disk |
| At the sender | A reader can make gaps faster than a round trip fetches them, so the receiver needs a buffer anyway |
| Accept only as many expiring letters as there is memory for their gaps | At 1.5 bits a letter and 256 KB, such a queue would hold 1.4 million |
| When the log is full, stop the reader, or drop the rest of that channel | The first holds up other senders, and the second fails live messages |
| **In the agent, at two bytes each, and past 32 KB on disk** | Chosen. A sender that keeps up never causes a write. The index is in memory, so a restart of the agent turns what is not in the log into `unknown`, as does a damaged page. That page used to take its newer gaps with it, though the log still had them. A full disk did too, until the simulator objected: up to 256 KB now wait in memory |

Past those 256 KB, a full disk still turned the oldest gaps `unknown`: about 130,000 of them. Refusing sends cannot help, since the letters are already queued, and a sender so far behind is refused anyway.
Stopping the reader could last for good, if its unread letters are what fills the disk. So at 224 KB the agent purges the channel of any sender that adds a gap and has over a page of them. That fails its live messages too, but truly, and holds up nobody else.
Only when small senders take the last 32 KB as well does the reader wait.

## Counting a purge

`purge` printed what the agent had voided, but a running reader skips letters too, and got to most of a backlog first. Adding a count
of the worker's would count twice what both drop at once. So each letter in the ring has a byte that the first to drop it sets. Only
a purged letter pays for that exchange. Each order has its own count, so that two purges at once do not print each other's.

## Clocks

Sending the time left would ignore time spent in relays and resends, and hand messages over late. So the expiry travels as it stands on the
sender's clock. Bulletins already give a bound on the offset that errs to one side, for ages. A thousandth of the time from the last
bulletin to the expiry is taken off for drift. A message can so expire early, by that and about a trip, and never late.

## What it costs

| | Before | After |
|---|---|---|
| A letterhead | 56 bytes | 64 |
| An envelope | 48 bytes | 56 |
| A contact, for each pair of workers | | 216 bytes more |

## Evidence

| Check | Result |
|---|---|
| Simulator: 1,000,000 spilled messages, a paused reader, two restarts of agents | All `not_delivered` |
| Simulator: 25,000 messages to a reader that is too slow | Every outcome is exact |
| 300 ordinary seeds, and 400 aimed at drops and busy workers | No failure |
| Planted: expiring late, a purge that waits for the agent, an unlogged gap, voiding everything | Each is caught within 5 seeds |
| Real processes on a loaded host: purging 3,000,000 short messages, 205 MB on disk, under a paused reader | 0.18 to 0.21 s in three runs, until the sender had every outcome. The disk was freed |
| Real processes, the `stale` variant: 25 s, 63 faults, 583,349 messages | Neither rule on drops was broken |

## Wrong guesses

- That 216 bytes a contact would not matter. At 8,000 ids a worker's 32 MiB had less than 0.3 MiB to spare, and the test of the largest
  fleet failed.
- That a sender which reads its outcomes only at the end would be fine. Drops alternate with deliveries, so its record of 8 runs fills, and
  `flush` waited for its whole deadline. It now fails with `outcomes_unread`.
- That somebody always reads that record in the end. A worker that was moved or retired has no successor on its machine, so its
  channel and mailbox stayed for ever. 1,500 fresh seeds that mixed floods, drops and moves left a send buffer unemptied 6 times. For such a worker the
  newest run now becomes `unknown` and takes in the rest. One of the six was only slow: messages that a successor had overtaken failed
  one a round trip, and now fail together. The same range of seeds then passed.
