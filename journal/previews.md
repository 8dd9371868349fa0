# Holders and rows in full only where someone asks

At 4,000 workers every agent read 40,000 claims a second, most in a bulletin of their own, and a report on every busy row. On 500 real machines claims, keepers and life took
1.4 to 3.8 µs a message and other rows 1.1 to 2.5, though only a few machines ever asked.

| Option | Finding |
|---|---|
| A machine where nobody asks takes nothing | Not built. It needs the tables to know when to speak up, and a coordinator's first question after a death would have to wait for 500 repairs |
| Origins send to askers in their sessions | Not built. By estimate an asker would get 20,000 segments a second, each to be acknowledged |
| The extra claims go into the askers' tables | Not built. An asker would stay silent because of a claim that no other machine has |
| **All get a few claims a second. The rest are previews, which go only towards askers and decide nothing** | Chosen. Answers about a worker that has paused or died need no preview |

## What each step gains

From `answer_lags`, with 4,000 workers at 50 messages a second and one machine that asks about everything. One run each. Bytes are KB a second from each machine.

| | Machines | Bulletins | Rows | `freshest` behind, p99 ms | Stalest row, ms | Last readers after a power loss, ms |
|---|---|---|---|---|---|---|
| Before | 125 | 1,176 | 137 | 42 | 1,050 | |
| Previews of claims | 125 | 659 | 131 | 42 | 1,000 | 272 |
| And of rows | 125 | 659 | 49 | 42 | 1,000 | 274 |
| All changes, at a resolution of 500 ms | 125 | 633 | 30 | 12 | 1,000 | 268 |
| Before | 500 | 1,859 | 628 | 52 | 950 | 454 |
| Previews of both | 500 | 809 | 501 | 54 | 800 | 286 |
| A lost landmark no longer sets off whole rows | 500 | 750 | 48 | 36 | 1,100 | 264 |

Other work on differences and links landed between these runs. What is left of the bulletins is mostly signs of life. At this rate knowledge itself takes about 0.3 s to spread, which is part of each row's age.

## What failed

- **Whole rows fed themselves.** A machine that missed a landmark asked for every row that named it. Those rows then counted as popular and were sent whole at each cut for 10 s, and a whole report ends the wait for a landmark.
- **The hold-off grew with the resolution,** so a dead worker's last reader could not be named in 500 ms. Now readers speak up once its signs of life are two rounds behind other machines', the latest first.
- **A successor hid its predecessor's last nomination.** On 10 real agents that last reader took 518 ms, and now takes 105.
- **Claims and reports for all came from the whole fleet at once.** On real machines the p99 alternated between 39 and 61 ms by the second, and this was the suspect. Each now has its own phase.
- **A row that had stopped changing was left out of inventories** for 2.5 s after its last preview. One seed lost its last report meanwhile, and the row was over 5 s stale.

## What it costs

The first answers about a busy worker lag by up to 0.6 s for the first quarter of a second, and `feed_age` says so. A busy row is up to 3 s old until someone asks. Making the first call wait would end that, but `freshest` never blocks.

## The call itself

With the view out of the cache, `freshest` went from 1.7 to 1.2 µs by fetching the keepers' table and the holders' lives ahead. Warm, it stayed at 0.3 to 0.4 µs. Skipping readers that are also holders, by comparing them first, was no faster.

## Previews that are lost

A preview dies with its nominee or with any relay, and the next comes an interval later. So when a third of the fleet lost power, `freshest` lagged by up to 400 ms.

| Option | Verdict |
|---|---|
| Nominate again if the nominee does not answer | Not built. It does nothing about relays |
| Several nominees for each event, or several ways | Not built. It multiplies the claims, and is needed just when CPU is short |
| **An asking machine names a worker of its own that knows a later event** | Chosen. Messages spread each event by all ways at once, so it costs no bytes |

In `return_costs`, with 1,000 workers on 48 machines at 500 messages a second and intervals of 400 ms, the worst half second fell from 384 ms to 26. With 4,000 on 125 it is 38.
Such a preview is not passed on, since every asker would send its own. It helps only as fast as knowledge spreads, and not on a machine with no busy workers.
