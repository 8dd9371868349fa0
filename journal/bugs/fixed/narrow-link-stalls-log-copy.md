# A log's repair or read over a link of 1 Mbit/s mostly stalls, and its saves wait meanwhile

- Rank: 2
- State: fixed
- Found by: an independent tester (a model)
- Promises: 7
- Test: `LongCopies.EndOverAVeryNarrowLinkThatStalls`
- Cost: one small record for each ask that is given up

## How it shows

Four real agents are on one bridge. All that goes to one of them passes `tc qdisc ... tbf rate 1mbit burst 16k latency 50ms`. It reads a log of 8 MiB, or takes a lost member's place, which needs 67 s of that link.

| | Repairs that stalled | Of |
|---|---|---|
| b8012b47 | 3 | 4 |
| 9c224651 | 3 | 4 |

In a stalled run, pages stop within 15 s, mostly after less than 1 MiB. The link stays full, its queue drops packets, and the machine keeps losing and finding its neighbours. One such run went on after 45 s. Another had not after 221 s, and a read failed as out of reach after 293 s. Nothing is lost, and no answer is wrong.
At 1.5, 2 and 5 Mbit/s every copy ended.

## Cause

TCP stalls on such a link, and a source then goes unheard for half a second. `PagePulls::tick` gave its asks up, and asked the next machine. Nothing told the first, which went on sending up to 6 MiB that it owed: 50 s of that link. Those pages were thrown away, held up later asks, and crowded the link, so that the next source went unheard too.

We first put all of it down to asks that timed out behind earlier ones. That was a second fault, which was mended earlier.

## The fix

An ask that is given up is withdrawn, by a `page_ask` of no pages. What is sent in vain is then one window of the pace.
Taking the late pages all the same was not tried: two sources would still send each page.

The same staging, with both builds side by side on a busy host, and a limit of 130 s:

| | Repairs that ended | Reads that ended |
|---|---|---|
| 194552ac | 1 of 4, in 81 s. The others had not synced one page | 3 of 4, in 87 to 90 s |
| With the fix | 8 of 8, in 80 to 90 s | 8 of 8, in 87 to 99 s |

At half that rate all four ended too, in 182 to 253 s, where the link needs 134. It still stalls now and then, most at the start of a copy.
