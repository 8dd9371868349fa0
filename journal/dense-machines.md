# Dense machines, and where one thread ends

The aim is a p99 of 500 ms on 65 two-core machines of 128 workers at 125 messages a second, and an agent that is at most half busy with 32 workers at 2,000.

## Where a dense machine's time goes

From real profiles of b8012b47, trained, under load, in ms a second of 2,000.

| Workers: 586 | | The agent: 638 | |
|---|---|---|---|
| The kernel, for about 18,000 runs | 223 | The kernel | 121 |
| The first misses after each wake-up | About 150 | Differences and merges | About 80 |
| Sending and receiving, and the load | About 210 | Loops over residents in each turn | About 45 |
| | | Canvasses; 190 once messages stop | About 40 |
| | | Sets | About 35 |
| | | The cipher | 20 |
| | | Channels, sessions and the rest | About 300 |

The tunnel takes 240 more, so **such a machine has about 500 to spare, and one whose host takes more falls behind for good**. One machine of 65 sends 1.5% of all messages, so it alone sets the p99.
In the run with a p99 of 5.9 s, one machine lost 823 ms a second and sent 10,300 of its 16,000 messages a second. The slowest 1% waited 5.6 s of their 6.4 in their senders' buffers.

| Build | p99, ms | Agent, µs a message | Workers | The start, s |
|---|---|---|---|---|
| 3cb2bf44 | 1,606 | 38.7 | 36.1 | 8.2 |
| b8012b47 | 523, 1,251, 1,046 | 38.1, 38.0, 40.2 | 35.6, 35.4, 35.9 | 7.1, 2.3, 7.9 |
| With the first change below, part of the second, and a faster cipher | 5,892 | 39.1 | 34.6 | 3.2 |
| 3cb2bf44, in turn with the next | No outcome, 2,462 | 39.8, 39.3 | 37.3, 37.8 | 20.1, 15.5 |
| **d27613da, with all of the changes** | **5,436, 217, 141** | 38.9, 38.7, 38.7 | 33.8, 35.3, 35.1 | 12.1, 2.3, 2.2 |

With the later builds every message had an outcome, and none was refused. **d27613da met the p99 and the start of 10 s in two runs of three.** In the other, one machine lost 716 ms a second to its host.
The agent's CPU a message has not fallen. A machine that keeps up sends more frames and exact differences, which probably spends what was saved.

## What was removed

| Change | Gain alone |
|---|---|
| A worker whose own timer ends within a round is not woken | Wake-ups fell from 6,160 to 4,040 a second, and workers from 36.0 to 34.6 µs, in one real run each. Within two rounds they were 1,760 and 32.3, but a message could then wait 25 ms |
| Sets are counted for each status, and not in each tick. An entry reviews only those that it names. Hundreds are reviewed once a millisecond each, and not all ten times a second | Samples in sets, saving and the store fell by 64%, among 16 simulated machines of 128 |
| A canvass skips a worker's contact while that has had no letter since it was found below the bars | Samples in own claims fell by 65% in the same run, one of each build |
| A tick prefetches the signs of resting workers, and reads neither their queues nor their rows | **None shown.** On a quiet host a request beside 1,000 idle workers cost 209, 200 and 210 µs, against 113, 119 and 118 with none. That is 1.8 times, where an earlier run on another host had 1.9, and the aim is 1.5 |

A canvass still reads one cell of each worker's row. A maximum over all rows would end that, at the price of one more merge for each message.
A note that a whole answer was empty was rejected by argument: any message or rise voids it, so it would serve only a fleet that is wholly idle.

The skipping was checked against a full look at every question, in a build made for that, over 150 fresh seeds and about 50,000 answers that skipped something. None differed above its bars. Two thirds of the simulator's seeds now skip on every machine.

## What is left that grows with workers times ids

A worker's start or end looks at each id, and a start anywhere touches each worker's row. Contacts take memory for each pair that talks. [The earlier list](shares-for-services.md#what-is-not-bounded) has the rest.

An idle worker still shows life ten times a second, and each sign is taken, reported and compared for the roll. [That is measured](idle-workers.md#what-1000-still-cost). Going further needs workers that sleep without a timer, and an event for their deaths.

## One agent among 8,000 scripted ids

`hearsay-lone-agent`, trained, on a 32-core virtual AMD EPYC that ran nothing else, in three runs. `HEARSAY_TUNING=busy_share=0.1,stolen_share=10,handicap_share=10,frames_per_round_trip=0` holds the slots of a machine with no spare CPU.

| 32 workers at 2,000 a second, on six cores | 3cb2bf44 | d27613da |
|---|---|---|
| The agent's µs a message | 7.9, 7.1, 8.9 | 9.7, 8.2, 9.1 |
| **Its thread's busy share**, % | 50, 45, 57 | **62, 52, 58** |
| With the default tuning, which spends spare CPU on frames | 71, 60, 69 | 74, 63, 71 |

**The aim of a half is missed, and the agent was about 15% dearer than 3cb2bf44 in these runs**, which [did not repeat](#the-15-did-not-repeat). Residents take 0.25 µs more, channels 0.15, and sessions, the node and readings of the clock about 0.1 each. The last two are probably the bounded turn's. No one commit was blamed.

| Workers x messages a second | Cores | The agent, µs | Workers, µs | Together, cores | The agent's MiB in use |
|---|---|---|---|---|---|
| 8 x 2,000 | 2 | 15.3, 16.5, 16.2 | 9.6, 11.0, 10.9 | 0.4 | 80 |
| 16 x 1,000 | 2 | 14.6, 14.9, 16.2 | 13.2, 13.9, 14.9 | 0.5 | 116 |
| 64 x 250 | 2 | 19.5, 23.5, 24.7 | 23.2, 32.3, 34.8 | 0.9 | 224 |
| 128 x 125 | 2 | 33.8, 40.6, 32.2 | 42.7, 52.8, 43.7 | 1.2 | 321 |
| 32 x 2,000 | 6 | 9.7, 8.2, 9.1 | 12.8, 11.4, 12.0 | 1.3 | 244 |
| 64 x 2,000 | 12 | 8.6, 6.5, 6.2 | 14.8, 11.4, 7.5 | 2.3 | 575 |

The first four ran side by side. They have no published state or questions, and no real network. The last fills the thread: it refused 95,000 sends in its first run, and in its third was still working off a backlog.

### The 15% did not repeat

A search for the change that cost it found none. Each run was `--machines 250 --workers-each 32 --rate 2000 --warmup 6 --seconds 5 --idle 1 --silence 10`, with the tuning above and six `--cores`. Four ran side by side in shuffled places, on eight cores each of a 32-core virtual AMD EPYC, built with `-O2 -g1`. All passed their checks. The figure is computed alike in each commit, though later workers and scripts also time their messages.

| Untrained | The agent's µs a message, in six rounds | Median |
|---|---|---|
| 3cb2bf44 | 11.53, 12.63, 11.80, 11.02, 11.72, 12.04 | 11.8 |
| fd1ca228, before the bounded turn | 12.03, 12.15, 11.85, 11.43, 11.61, 11.89 | 11.9 |
| 65840bdf | 12.43, 12.56, 11.82, 11.79, 11.73, 12.55 | 12.1 |
| 442f51c1 | 12.47, 12.90, 12.18, 12.24, 12.11, 13.02 | 12.4 |
| 7679a751 | 11.12, 11.69, 11.13, 10.49, 11.22, 11.51 | 11.2 |
| b8012b47 | 11.49, 11.43, 11.13, 11.10, 11.48, 11.83 | 11.5 |
| d27613da | 11.55, 11.02, 11.65, 11.19, 11.06, 11.46 | 11.3 |
| 56792a9f | 10.69, 9.68, 10.58, 11.10, 11.70, 11.19 | 10.9 |

Trained builds then ran on a fresh machine, two of each at once. Its host kept the cores waiting for 32 to 102 s in all in each round, but for only 2 s in the fifth. In the untrained rounds that was under 1 s.

| Trained, round | 1 | 2 | 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|---|
| 3cb2bf44 | 13.69, 13.43 | 13.49, 13.47 | 13.48, 13.35 | 11.93, 11.90 | 11.15, 10.57 | 11.12, 11.01 |
| d27613da | 12.77, 12.45 | 12.68, 12.96 | 12.90, 12.76 | 11.34, 11.03 | 10.05, 9.89 | 10.88, 10.39 |

- **Shown: in these runs d27613da is no dearer than 3cb2bf44.** Trained, it was 4 to 8% cheaper in every round. Untrained, its median is 4% lower, which is within the spread.
- The only clear step is a fall of 10%, between 442f51c1 and 7679a751. The rise of 5% before it is within the spread.
- Readings of the clock take 0.04 to 0.1 µs from 65840bdf on, and were too few to list before. That fits the bounded turn, whose `Turn::has_time` reads the clock before each piece of work. It is under 1%.
- **Not shown: why the three earlier pairs differed**, by 23, 15 and 2%. One build's own runs differed by 25% there, so chance may explain it. But all runs here cost more than those, so a loss that shows only with the caches to itself is not ruled out. Each commit was trained once.
- The aim of a half is still missed: 9.9 µs for 64,000 messages a second is 63%.

## Shards, if one thread is to be passed

The thread is full at about 130,000 messages a second each way. With 32 workers, residents, channels and differences take 43% of it, and the kernel 24%, some of that for wake-ups. So four shards could carry at most about 1.6 times as much, unless sessions and the cipher move too.
Shard by local worker, since a mailbox, its channels and its row each belong to one.

| Each shard has | The one node keeps |
|---|---|
| Its residents, with their ports, rows and wake-ups | Links, routes, relaying and the cipher |
| `Outbound` and `Inbound` for their channels, and the coding and merging of differences | Sessions: order, resending and credit |
| Its workers' testimony and own claims, as reports to the node | The record, gossip, the clerk, rows of others and published state |

- **The seam is the record.** A shard is a state machine with no I/O, as the node is. It takes and gives whole records of channels, through one ring each way, so the simulator can interleave shards at those rings and stay deterministic.
- **Differences are the hard part.** Each is coded against its lane's last row, so two shards cannot write into one lane independently. Either each pair of shards has a reference of its own, which multiplies that memory by the square of the shards, or differences go only against bases, which all shards can read. The second needs a level, and costs bytes wherever rows are far from any base.
- **Tallies** count a whole session's runs, and would need a count for each shard.
- Shards read lives and bases from immutable snapshots, which the node replaces. Nothing that decides an outcome leaves the mailbox, so a restart works as now.

**Shards would not help two cores**, which are short of CPU and not of threads. Nothing here is built.
