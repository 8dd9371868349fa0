# Copying a log quickly, and beside messages

[The first figures](logs.md#real-agents) missed three musts: messages waited 4.6 times as long during a repair, and reads and repairs took a fifth of a fast link.

## Causes, and what each change gained

All figures are of `log_links`, on a quiet machine of 32 cores unless a row says otherwise: four agents over TLS, a round trip of 2 ms, and a message each half millisecond along the pages' way, whose calm p99 is 1.5 ms.

| Cause | Change | Gain |
|---|---|---|
| The puller asked for up to 340 KB, three times over, and each answer left as one burst | The giver spaces records evenly, under a window that follows the delay ([page_pace](../src/protocol/state/page_pace.hpp)). The puller's pace is deleted | At 125 MB/s a message's p99 in a repair fell from 7.1 ms to 2.0. With no pace at all it is 9.4 |
| A desk, or three stretches, held 1 MiB, where 2.5 were on their way | A long copy borrows 6 MiB if the agent's bound has room. Desks pull ahead, and a sync covers 1 MiB | With no pace, at 1,250 MB/s, a read rose from 240-265 MB/s to 350-380, and a repair from 230-300 to 400-445. The pace gives some of that back |

### Rival paces

Three runs each, of 192 and 512 MiB. Each cell is MB/s, and then a message's p99 in ms, during a repair. The rates are up to a tenth high, since the first pages are not timed.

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
| An ask is lost after 32 s | Six of 1 MiB take longer at 1 Mbit/s, so a repair never ended. An independent tester (a model) found that | The time counts from that source's last answer to an earlier ask |

Not tried: pulling from two members at once, and a floor at the best rate seen lately, as in BBR.
