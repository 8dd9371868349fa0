# A log's repair or read over a link of 1 Mbit/s mostly stalls, and its saves wait meanwhile

- Rank: 2
- State: open
- Found by: an independent tester (a model)
- Promises: 7
- Test: none
- Cost: give a machine that keeps logs 2 Mbit/s or more

## How it shows

Four real agents are on one bridge. All that goes to one of them passes `tc qdisc ... tbf rate 1mbit burst 16k latency 50ms`. It reads a log of 8 MiB, or takes a lost member's place, which needs 67 s of that link.

| | Repairs that stalled | Of |
|---|---|---|
| b8012b47 | 3 | 4 |
| 9c224651 | 3 | 4 |

In a stalled run, pages stop within 15 s, mostly after less than 1 MiB. The link stays full, its queue drops packets, and the machine keeps losing and finding its neighbours. One such run went on after 45 s. Another had not after 221 s, and a read failed as out of reach after 293 s. Nothing is lost, and no answer is wrong.
At 1.5, 2 and 5 Mbit/s every copy ended.

## Cause

It is not traced. A stream of messages of 30 KB over the same link carries 103 KB a second, in 8 of 8 runs, as it did at 3cb2bf44. So it is likely the pulls', and not the transport's.

By reading, `PagePulls::tick` gives an ask up once its source may not answer, and asks the next machine. Nothing tells the first source, which goes on sending what it owes. Those pages are thrown away, and fill the link, so that the next source goes unheard too. To try: withdraw an ask that is given up, or take its pages all the same.

We first put all of it down to asks that timed out behind earlier ones. That was a second fault, which is mended.
