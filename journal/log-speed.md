# Copying a log quickly, and beside messages

[The first figures](logs.md#real-agents) missed three musts: messages waited 4.6 times as long during a repair, and reads and repairs took a fifth of a fast link.

## The whole table

`log_links MIB 2000 RATE`, on a quiet machine of 32 cores, with every row checked. "Before" is two runs of 4d48e979, and "now" three of b2a6e650, in another sandbox an hour later, so they did not alternate. At ten times the size each is one run. A third run before, and two of an earlier pace, are left out: their host withheld the CPU for minutes, and all were two to ten times slower.

| | Must | Link, MB/s | Before | Now | At 2.5 GiB | |
|---|---|---|---|---|---|---|
| A small commit is saved, p99, ms | 50 | Both | 7.0 to 7.3 | 6.7 to 11 | 7.8, 9.8 | Met |
| A restart in place, from the system's cache, s | 2 for 256 MiB | Both | 0.17 to 0.25 | 0.18 to 0.33 | 1.8, 2.1 | Met |
| Peak memory of the workers, MB | As at 1 MiB: 9.6 | Both | 9.6 to 9.9 | 9.7 to 9.9 | 10.0, 11.8, with the test's own samples | Met |
| Of the home's agent | As at 1 MiB: 19 | Both | 20 to 22 | 24 to 30 | 25, 30 | Bounded, but **worse**: 6 MiB are borrowed, and lanes fill |
| A read elsewhere, against plain TCP | 0.5 | 125 | 0.74 | 0.70 to 0.71 | 0.72 | Met |
| | | 1,250 | 0.20 to 0.25 | 0.28 to 0.37 | 0.37, from 0.25 | **Missed** |
| A save waits for a lost member, s | 4.3, or 43 | 125 | 3.9 to 4.0 | 3.8 to 4.0 | 30 | Met |
| | 0.5, or 5.2 | 1,250 | 2.1 to 2.2 | 1.7 to 1.8 | 7.7, from 16.5 | **Missed** |
| A message's p99 in a repair, against calm | 1.5 | 125 | 4.6 to 4.8 | 1.47, 1.56, and 2.5 ms in a run whose calm was noisy | 1.52 | At the line |
| | | 1,250 | 1.5 | 1.15 to 1.53 | 1.30 | At the line |
| In a backup from another machine's disk | 1.5 | 125 | 4.5 to 4.7 | 1.7 to 1.8 | 1.8 | **Missed** |
| | | 1,250 | 1.7 to 1.9 | 1.6 to 2.0 | 1.47 | **Missed** at 256 MiB |
| In a backup from its own disk | 1.5 | Both | 1.3 to 2.4 | 1.1 to 2.2 | 1.0, 1.2 | Met at 2.5 GiB. At 256 MiB it is over in 0.3 s, and its p99 is five messages |

At a round trip of 0.1 ms a read rose from 444-478 MB/s to 507-612, and a message's p99 in a repair from 1.2 ms to 1.4-2.2, against 0.5 when calm. Appending to three disks went from 86-88 MB/s to 87-89 on the slow link, and from 173-178 to 139-215 on the fast one. The giver takes 0.58 of a core for the slow link's 90 MB/s, where it took 0.4.

### What stands in the way

- **Half of a fast link** is about 550 MB/s. With no pace at all a read made 350 to 380. A receiver lets a bulk lane have about 1.5 MB on its way, by its plan of 8.3 MB for reassembly, and the agents' turns then make the round trip 3.5 ms or more. Each agent is at 0.7 to 0.8 of a core by then, and at 1.0 for 550 MB/s on the short link, with no one function above a tenth. So it takes both more memory for lanes and cheaper bytes, and messages on that thread would then miss their own must.
- **A silent member is given a second**, since most are agents that restart. That alone is twice the must for 256 MiB on the fast link. The rest goes at about 400 MB/s, as above, to a disk that takes 900 to 1,500. Only a member that has caught up beforehand would meet it.
- **A backup's p99** on the slow link is 0.4 ms above a repair's, at both sizes. On real agents that is not traced. It is not the copy into the reader's desk, which took 28 ms of CPU in all, and seldom over 0.15 ms at once.
  The simulator shows a likely cause. In 15 of 16 reads of 250 MiB the p99 is 2.3 to 3.1 ms, against 1.4 when calm, and in the other 1.6. In the five that were looked at, nearly all late messages are of the first 0.6 s. In one that was traced, answers came 1.3 to 2.7 ms late for 80 ms, even at the least window. The pace excused 2 ms, as it must for [a delay that comes and goes](#what-failed), and then filled that allowance with its own queue until it had worn off. That would not explain the run of 2.5 GiB. Ending the excuse sooner is the thing to try, on a quiet machine.

## Causes, and what each change gained

All figures are of `log_links`, on a quiet machine of 32 cores unless a row says otherwise: four agents over TLS, a round trip of 2 ms, and a message each half millisecond along the pages' way, whose calm p99 is 1.5 ms.

| Cause | Change | Gain |
|---|---|---|
| The puller asked for up to 340 KB, three times over, and each answer left as one burst | The giver spaces records evenly, under a window that follows the delay ([page_pace](../src/protocol/state/page_pace.hpp)). The puller's pace is deleted | At 125 MB/s a message's p99 in a repair fell from 7.1 ms to 2.2. With no pace at all it is 9.4 |
| A desk, or three stretches, held 1 MiB, where 2.5 were on their way | A long copy borrows 6 MiB if the agent's bound has room. Desks pull ahead, and a sync covers 1 MiB | With no pace, at 1,250 MB/s, a read rose from 240-265 MB/s to 350-380, and a repair from 230-300 to 400-445. The pace gives some of that back |
| A desk took asks in the order of its places. A later one could use up a stretch that was pulled ahead, so that the earlier ones' pages came again: 24% more in one simulated read | It takes them in the reader's order. This came after the table above | In 16 simulated reads at 125 MB/s, from 85-92 MB/s to 105-113, while a message's p99 went from 1.6-3.1 ms, with a median of 2.3, to the same range, with 2.7. Real agents on a busy host showed no difference in three runs each, at either rate |

### Rival paces

Three runs each, of 192 and 512 MiB. Each cell is MB/s, and then a message's p99 in ms, during a repair. The rates are too high, some above the link's, since the first pages are not timed: they only rank the rivals.

| Step a round | Late rounds before a cut | Else | 125 MB/s | 1,250 MB/s |
|---|---|---|---|---|
| 1/32 | 3 | | 91-106; 2.3-2.4 | 370-390; 2.3 |
| 1/64 | 2 | **Kept** | 89-95; 2.1-2.4 | 210-340; 2.2-2.4 |
| 1/64 | 3 | No more than the window in flight | 95-101; 2.3-2.5 | 350-400; 2.3-2.4 |
| 1/256 | 3 | Likewise | 69-85; 2.2-2.4 | 320-370; 2.1-2.2 |
| 1/64 | 3 | Likewise, with twice the queue | 119-127; 2.9-3.1 | 390-440; 2.2-2.3 |
| 1/64 | 3 | Likewise, with records of 12 KiB. **Kept**, as what a tenth of a millisecond carries | 86-93; 2.2 | 380-400; 2.1-2.4 |
| No pace | | | 129-134; 9.4 | 400-445; 2.3-2.4 |

## What failed

Every failure of the pace was one mistake: taking a delay for its own queue.

| Guess | What it did | Rule now |
|---|---|---|
| 150 µs over the least round trip is a queue | Noise cut it to 30 MB/s of 125 | A round's quickest answer counts, twice in a row, against the spread of a round |
| Twice the mean deviation is the noise | Its own first queue raised that, and so hid itself: a read's p99 was 8 ms | The spread within a round, which a steady queue does not raise |
| A round is a round trip | At 0.1 ms the agents' own turns looked like a queue, and a read fell from 444 MB/s to 87. This was in the source for half an hour | A round lasts 2 ms at least |
| A lasting delay will raise the least round trip | With a delay of 1.4 ms that came and went, probably of slots, one quick answer put it back: 72 MB/s for 520 in the simulator | Two cuts that do not help are undone, and their delay is excused for a while, up to 2 ms |
| The lane's bytes are the pages in flight | By reading, a stream of large messages would have shut pages out | It counts its own |
| An ask is lost after 32 s | Six of 1 MiB take longer on a narrow link, so a repair at 1.5 Mbit/s took 221 s for 89. An independent tester (a model) found that | The time counts from that source's last answer to an earlier ask. It now takes 77 s. At 1 Mbit/s it stalled for [an older reason](bugs/fixed/narrow-link-stalls-log-copy.md) |

Not tried: pulling from two members at once, and a floor at the best rate seen lately, as in BBR.
