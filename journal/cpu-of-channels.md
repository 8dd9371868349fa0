# The CPU of channels and sessions

The first aim was to halve what the agent spends on a message in channels, statuses and sessions. **It was missed.** Sessions gained ranges, windows and grants at about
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

## Cold channels at 4,000 workers

On real machines channels took 3.5 to 5.5 µs of the agent's time for a message, and the worker's ledger 2.6 more. With 9 of 125 machines
absent, reviewing the stuck channels alone took 5.4.

### The least that a message needs

| Where | Lines that must come from memory | Before | Now |
|---|---|---|---|
| The sender's agent | The contact's sending line, which a new agent needs | That, and two of the agent's own record, again at the status and again at a review | The one |
| The receiver's agent | The contact's arrival line | That and the correspondent, looked up again for each reading and status | The one |
| The sending worker | Its count for the channel, and later the sending line and the `reported` mark | The last two twice, one at a time, in whichever send came next | Once, in batches |

Beside these, about 50 lines a message miss the second-level cache and not the third: the block, the ring, the session, and the tables by worker id.

### How we measured

A simulated fleet shares one cache among all its agents, and took three minutes a run. `channel_costs` runs one agent against mirrors, in seconds, and its first
figure, 4.0 µs, was that of the real machines. The same binary varied twofold on a shared host. So builds ran side by side on one core under the profiler, and the tables
sum the samples in channels' own functions. Rows and copies are left out. Each figure is one such run, in ns a message, and only those in one column can be compared.

| Build | 8 workers a machine: agent | Worker | 32: agent | Worker |
|---|---|---|---|---|
| Before | 2,365 | 1,794 | 3,902 | 3,286 |
| A record only for channels in use | 2,179 | 1,783 | 3,898 | 3,299 |
| Also contacts in three arrays, and outcomes looked at only after a failure | 2,046 | 1,029 | 3,649 | 1,774 |
| Also tallies, as first built | 2,345 | 1,011 | 3,734 | 1,833 |

| Later, with other changes to rows and the ledger in all three | 8: agent | Worker | 32: agent | Worker |
|---|---|---|---|---|
| Before | 3,549 | 1,962 | 5,250 | 3,104 |
| All of it, but with no run tallied | 3,451 | 1,358 | 5,183 | 2,541 |
| All of it | 2,780 | 1,344 | 4,480 | 2,578 |

So the agent gained 15 to 22%, and not the half that was hoped for. A status took 19.6 bytes a message, and a tally takes 4.9.

### Tallies

We had planned an accepted and a confirmed position for each session. One is enough. A status already waits 25 ms, by when nearly every message is
confirmed, and one that is not becomes an exception and gets its channel's status at the same moment as it would have. So no block is held longer. Only a
run that is alone on its channel is tallied: a busy channel's status covers many runs, where a tally would settle each. Streams and loopback are therefore unchanged.

**The first tallies were slower than statuses**, with 430 fewer instructions. Their lists had entries of 24 and 32 bytes, spilled to the heap, and were reached without a prefetch.
Entries of 8 and 16 bytes, and taking each step of list, slot and contact for a whole frame before the next, turned that round.

Tallies save no segments. A session carries 32 messages a second, so a third of its answers find no message going their way, whatever they hold. Only a longer wait would change that.

### Reviews

Every listed channel was looked at each tick as soon as any one was held, and thousands of stuck ones ten times a second. Now a bit says which are held, one that only waits is passed over at its first turn,
and turns come half and a quarter as often past 2,048 and 4,096 channels. In a calm fleet the bit took reviews from 86 to 42 ns a message. A timeout can so be up to 0.4 s late in a large outage.

### Not done

- **One type of credit for queues and reassembly.** Reassembly's limit is an offset in a stream that the session repairs, so it can only rise. A queue's room outlives sessions, is shared with senders that have none,
  and must come back from a sender that died. A limit that only rises cannot take it back, so the common type would need leases too, and would put them under every large record. We kept both, and assert the sum of grants.
  A lapsed grant of room costs a resend, but one of memory would drop bytes that the lane has acknowledged. All that the two have in common is a sum and a queue of waiters, some 15 lines of 400, so one type would not be smaller either.
- **The correspondent in the contact's line** would have saved the same miss as tallies, but the worker can write there, and the agent's lists rely on its flags.
- What is left is spread evenly over `take`, `commit`, `append` and the prefetches, none above 0.4 µs.
