# An agent among dozens of workers runs cold

## The problem

On [the stand-in](stand-in.md) an agent takes 28 µs a message, and the aim is 19. With 8 workers a machine and the same messages it takes 15.3. These are 22,531 samples from five of its machines, when calm.

| Share | Of |
|---|---|
| 27% | The kernel. About half seems to be for waking workers, 5,460 times a second |
| 22% | Channels and residents |
| 9% | Differences and merges |
| 7% | The cipher of OpenSSL 3.0 |
| 5% | Sessions |
| 3% each | Published state; holders |

No function of ours has 2%, and most samples in each lie on its first load of some table. A turn has about one message for each worker, and workers have run since the last, so each message finds its resident out of the cache.
Even prefetches stall, which points to page walks. A run of 14 s also uses most of its 512,000 channels a machine for the first time.

## Trials

Most hints of the first [have since been taken in](rounds.md#cold-misses). On the stand-in, the hints for residents and the rarer reports together gave 24.8 µs against 27.0 to 28.3, and 24.3 with huge pages for the heap. All three patches together passed `sim_test` and 150 fresh seeds.

[The first](trials/overlap-cold-misses.patch) puts a receiver's place and five flags in one record. It asks for a turn's residents, rows, lives, contacts and sessions together, one step at a time, and does the same for folding and canvasses.
These are `hearsay-lone-agent`'s µs a message, old and new side by side on a shared host. The new build had all three patches.

| Machines x workers | Before | After | Before, less the kernel | After, less the kernel |
|---|---|---|---|---|
| 125 x 64 | 20.8, 24.1, 25.2 | 20.0, 21.9, 19.1 | 14.7, 15.4, 15.0 | 12.1, 11.9, 10.5 |
| 500 x 8 | 13.2, 20.7, 15.5 | 16.4, 22.2, 11.5 | 9.4, 13.7, 9.1 | 9.7, 13.2, 7.4 |
| 1,000 x 8 | 24.0, 22.4, 25.2 | 22.5, 22.2, 18.5 | 15.0, 13.8, 15.8 | 13.6, 12.7, 11.9 |
| 5,000 x 8 | 24.8, 27.8, 26.9 | 22.2, 22.0, 23.7 | 20.8, 20.6, 21.5 | 17.2, 14.7, 17.3 |

So it saves about 3 µs with 64 workers or 5,000 machines, and nothing clear among 500. The medians put 5,000 machines at 1.74 times 500 before and 1.36 after, but the runs among 500 differ twofold, so **that does not show 1.5**.
One pair on a quiet host, with only the hints for residents, gave 1.71 and 1.74.

| Other trial | Gain by itself |
|---|---|
| [Calm sets are reported every 100 ms, not every tick](trials/calm-sets-report-less.patch) | `state` went from 0.21 to 0.15 µs in one run, in which nobody published |
| Huge pages for the heap, by `MADV_COLLAPSE` | One run each: 25.2 to 24.0 µs at 125 x 64, for 53 MiB more; 20.2 to 21.4 at 1,000 x 8; 24.3 to 21.9 at 5,000 x 8 |
| The same for mailboxes | Not measured. Their mappings ask for small pages, which the bounds count |

Not tried: a longer slack for wake-ups, and a table by id for `RowPulls`, whose map is walked several times a tick.

## Growth with real agents

One run, with the hints for residents. From 4,000 to 32,000 ids, with every send an event, an agent's CPU a message grew 1.04 times. From 36 to 100 machines with equal traffic, **its output grew 3.9 times**, from 131 to 510 KB a second.
Bulletins were only 18 and 22 of those. The rest was not traced.
