# The CPU of channels and sessions

The aim was to halve what the agent spends on a message in channels, statuses and sessions. **It was missed.** Sessions gained ranges, windows and grants at about
the same cost, and the steps here took a fifth off channels.

## The roofline

Counted from the code, a message touches about 30 cache lines in channels: its block, its entry in the outbox, the channel and the contact when it leaves and again for its status,
and the correspondent, the contact and the ring at the receiver. A session adds seven lines at each end for each segment, and a message causes 1.4 segments. With ten misses
under way at once, that would be about 0.5 µs. But about twelve of the misses each need the one before, and in a virtual machine most also miss the TLB. In the profile, the prefetch instructions
themselves take 60 to 70% of the functions that issue them.

## Measured

1,000 workers on 125 agents of one busy host, with clocks slowed 16 times, at the reference load. The figures are the profiler's samples in the agents, one run each. Runs that share a letter ran side by side.

| Run | Build | Channels and statuses | Sessions and relaying | Whole agent, µs a message |
|---|---|---|---|---|
| A | Before | 6,116 | 2,341 | 13.6 |
| A | Short lists inline, other users of a session skipped, lines prefetched for writing | 5,761 | 2,147 | 12.7 |
| B | The same | 6,168 | 2,310 | 13.9 |
| B | The same, with huge pages for the heap (`GLIBC_TUNABLES=glibc.malloc.hugetlb=1`) | 5,683 | 2,123 | 14.9 |
| C | Before | 6,111 | 2,366 | 13.7 |
| C | The second row, a turn's statuses applied together, and waiting channels reviewed every fourth tick | 4,907 | 2,278 | 13.4 |

So channels are about 2 µs here, and sessions 0.9. The second row's gain is no more than the difference between its two runs. Only the batch of statuses is clear. It turned three misses in a row for each
status into two for each turn. The whole agent's figure follows its frame rate, which the controller chose anew in each run.

Huge pages were not kept: the total did not fall, mailboxes cannot have them on a default system, and they would round the agent's memory up.

What is left is spread over forty functions, none above 1.5% of the run. A large gain would need fewer statuses, not cheaper ones. At 4,000 workers a channel carries one message in two seconds, so each has its own.
One acknowledgement for all of a session's messages would do for acceptance, but not for confirmation, which is the receiving program's act.
