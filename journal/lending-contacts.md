# A hot receiver borrows contacts

## The problem

On 499 real machines, 7,984 workers in the default memory had a p99 of 3.8 s, 105,000 sends refused and 123,000 messages still on their way at the end. With 512 MiB the p99 was 106 ms, and nothing was refused.

The default plan gives each of 16 workers a [pool](folding-contacts.md) of 3,072 contacts. One worker in a hundred gets 11,400 messages a second, nearly each from another sender, so it uses up its pool in a quarter of a second.
A place comes free only after two visits of the pass that folds, and since [the services have shares](shares-for-services.md) that pass takes 150 ms or more. So every hot receiver was at its limit.
A message that finds no place is dropped, and its sender finds out by a question, a second or more later. The fleet sent 190,000 messages a second again.

## The cure

- **A pool is folded as soon as a quarter of it has been given out**, ahead of the pass. The places pay for the look, so its cost for each message is bounded, and it needs no rest.
- **A full pool borrows.** Folding cannot help while the reader waits for a core, since a contact stays until its letters are read. The plan keeps 4,100 places for all of a machine's workers together, for which each gives up about 500 of its 7,424 send blocks.

| In the simulator | Without | With |
|---|---|---|
| Two poolfuls come between two passes: the longest wait, and messages sent again | 1,429 ms, 1,100 | Under 20 ms, 0 |
| 236 senders write to a reader that does not read, with a pool of 64: accepted at once | 63 | 236 |

## What else was looked at

- **We suspected the heap.** That plan leaves nothing for spare bases, and 1.4 MB for arrivals. But 1,000 machines of 8 workers have the same, and the resent messages far outnumbered the missed bases and dropped segments.
- **Early looks first made a tiny pool slower.** They folded the contact that a sender's question had just made, before its message came again. They now pass over any whose sender awaits a status.
- A contact for every id would take 36 MiB more, and the plan has 13 that are not needed for the largest message.
- Telling a sender at once that there was no place would make it try again every round trip, for as long as a reader is stopped.

Folding still costs. Among 499 scripted machines an agent takes 20.5 µs a message with it and 16.8 without, in one run each, of which 1.5 are in `residents`.

## On 499 real machines, afterwards

One run each, on hosts that differed. Hot machines are the 80 that have a hot receiver.

| | 256 MiB, before | With the cure | 512 MiB, before |
|---|---|---|---|
| p99, ms | 3,800 | 539 | 106 |
| Thousands sent again | 2,616 | 416 | 0 |
| Thousands refused | 105 | 161 | 0 |
| Hot machines that were seconds behind | 22 | 9 | 0 |
| Other machines that were | 9 | 17 | 0 |
| The median hot agent's ms a second, outside the kernel | 380 | 358 | 313 |

**So the row is still missed.** Most refusals were for one machine with a slow processor. The plan still costs each agent an eighth more: about 26 ms a second for folding, and 5 for a matrix of 316 KB.
A hot machine that loses half of its CPU has no margin for that. One such missed 60,000 bases as it caught up, which fits a window of 64 KB that each lane wrote before any credit came.

Since that run, the look that folds has hints. `residents` then takes 2.9, 2.4 and 2.5 µs a message in the lone agent, against 2.8 to 3.4 in six runs without, on a host that varied as much.

Not tried: a lane whose oldest byte has gone unanswered for half a second could give itself the least credit.
