# A machine that falls behind, and stays there

## The problem

On [500 one-core machines](thousand-machines.md) under churn, some receivers never caught up, and 298,770 messages failed while the median machine was half idle. [The worst](restarting-an-agent.md#what-else-churn-costs) missed thousands of bases a second.

## The cause

It is a loop with two parts.

1. Bases pass the segments that queue for a machine, and at 25 a second each is kept for about 2.5 s. A run that waits longer is turned away. New runs went on naming bases, so a machine that was that far behind got every message at least twice.
2. The second copy named no base, so it brought a whole row, or one against its lane's last. That lengthened the queue.

## The choice

A run whose base may be gone carries the machine row, which costs one row a frame, however many runs are in it. That is a run that is sent again, which was never `exact` anyway, and any run on a lane whose records now outlast the bases.
The sender needs no threshold for that: it watches whether a record is acknowledged before it has itself dropped the base of that moment. The price is that those messages are not `exact`.

## Measurements

25 real agents on one host had about 2,000 workers, of which 0.3% restarted each second. One agent had a core to itself, and 11,500 messages a second for 32 workers. After each turn it spun for a multiple of the time that the turn had taken.
To stand in for a large fleet, 16 bases were kept, streams kept no rows, and the least window was 40 KB. The agent was stopped for 2 s. These are thousands in the next 16 s, in which about 185 were offered, from three runs of each in turn.

| Slower by | | Accepted | Bases missed | Longest wait at the end, s |
|---|---|---|---|---|
| 11 times | Before | 39, 35, 42 | 37, 33, 35 | 23, 23, 23 |
| | The machine row for second copies | 169, 163, 156 | 90, 97, 111 | 21, 21, 15 |
| | **And for late lanes** | 201, 198, 203 | 10, 6, 15 | 4.3, 0.4, 0.3 |
| 15 times | Before | 13, 13, 24 | 18, 22, 26 | 24, 24, 25 |
| | The machine row for second copies | 50, 67, 72 | 52, 64, 65 | 25, 25, 24 |
| | **And for late lanes** | 148, 141, 165 | 15, 4, 15 | 21, 24, 20 |
| 15 times, with the usual tuning | Before | 75, 61, 83 | 27, 32, 27 | 25, 24, 25 |
| | **Both** | 113, 89, 117 | 19, 28, 26 | 24, 24, 25 |

In every one of these the agent was behind before it was stopped, and the host withheld some CPU. At 8 times, on a shared host, one run each caught up in over 13 s, 4 s and 3 s.
Two more of each there, at a load of 110 on 32 cores, showed no gain: they ended at 1.4 and 4.4 s before, 0.3 and 2.3 with the first part, and 19 and 0.9 with both. None of this has run on many machines.

In the simulator's `FallingBehind`, a message that is sent again after a restart costs 46 bytes of knowledge, where it cost 784.

## A reader that lacks CPU

The recorded run's two busiest receivers missed almost no base, so that is another case. We gave one core an agent at full speed and a reader that spun on each of 23,000 messages a second from 1,920 senders, and paused both for 7 s.
The agent took 11 to 15% of the core when calm and 16 to 18% while behind, and the reader got nearly all the rest. So a backlog drains at the reader's own margin.

The largest part of that rise, 9% of the agent's samples, was the look for lapsed grants, which visited 1,920 accounts every 10 ms. Its gap now grows with the accounts.
**That did not show in the waits:** with a reader that could barely keep up, it was 6.9 to 7.9 s behind after 14 s, against 6.4 to 9.5. This case is still open.

## Wrong guesses, and what is left

- [An earlier trial](trials/no-base-for-late-sessions.patch) spared late sessions the base, and gained nothing, so we took the misses for a symptom. It had sent rows with no base in their place, which is the dearer half of the loop.
- We suspected that `Pacer::gains_by_slots` takes CPU from a busy reader. That reader's agent was in slots in every sample. An agent that was itself behind left them, but its turns were so long that it sent fewer frames. Frames are cheap on one host, so this is not settled.
- Each stale run that is turned away makes its channel start again, so in `FallingBehind` about 1,100 misses cause 3,400 second copies. Only the first needs to.
- With a queue of the least size and links throttled to about their load, the longest wait grew without end, with or without these changes. We did not find out whether a link or the grants were the limit.
