# What a restart of an agent costs

On 125 real machines of 64 workers, each batch of an upgrade raised p99 to 1,200 and 800 ms for two seconds. We found two causes.

**Its sessions were paced.** All of them resume at once, and share an allowance that starts at 2.5 MB a second, about a third of the live load. So the backlog grew for most of a second. An agent that starts within 1.5 s of its predecessor's last beat is no longer paced.

| `fleet_waits machines=125 zones=3 slowness=100 rate=2000 weight=8 faulty=0 calm:1 upgrade:2` | p99 of that second, ms | Longest wait |
|---|---|---|
| Calm | 11 | 78 |
| Paced | 234 | 747 |
| Not paced | 36 | 325 |

One run each. The claims of holders were also redesigned between the two. A simulated agent is away for only 30 ms.

**Its process is slow to end and to start.** At 8,000 ids, with 450 MB of shared memory in use, one profile showed 70 ms of CPU to unmap that and 260 ms to start. Of those, 100 went on allocating what was allocated already, most of it twice. It is now done once.

The rest remains. With a tenth of the agents in a batch, a gap above 250 ms sets the p99 of its 5 s. To get well under that, the successor would have to prepare while its predecessor still serves.

## One restart on a real machine

At 8,000 ids under churn, about 500 ms passed between `stopping` and `listening`, and from 399 to 1,143. This is one of them, from its log and from 2,000 samples a second, read in steps of 40 ms. The two were aligned by eye, so a boundary may be a step off.

| From SIGTERM, ms | What runs | Serves |
|---|---|---|
| 0 to 255 | The withdrawal, up to its limit | Yes |
| 255 to 320 | The old process ends, and the new one is loaded | No |
| 320 to 365 | The fleet file is parsed | No |
| 365 to 500 | The record is read, and 64 mailboxes are taken over: rows, contacts and channels | No |
| 500 to 545 | `fallocate` walks pages that are allocated already | No |
| 545 to 685 | TLS, lists of names, and a look at every channel for each session | No |
| 685 to about 1,250 | The backlog, with almost no idle time | Late |

So the gap is about 430 ms, and no part is more than a third of it.

### How short the gap must be

This is a model. A batch of a tenth touches 19% of the messages. With a gap of G, and a backlog that goes at r times the live rate, those sent during (G − w) r / (r − 1) wait longer than w. For w to be the p99 of 5 s, that stretch can be 263 ms.
The restart above has r = 1.8, so G can be w + 117 ms. That is about 250 ms for twice the calm p99 of 68, and 190 for twice 35. The network itself needs only some five round trips, or 15 ms.

A successor that loads and parses while its predecessor serves would save 110 ms, and skipping `fallocate` 45. That leaves 275, so the mailboxes or the links must be prepared too. [A standby](standby.md) was built later.

### What else churn costs

The model gives a p99 of about 310 ms, but the worst window had 1,913. So a shorter gap alone will not do.

| For each message sent, at a resolution of 1.6 s | Calm | Churn |
|---|---|---|
| Bytes of differences, over all hops | 219 | 413 |
| Bytes of bulletins | 23 | 63 |
| Exact | 99.1% | 90.7% |

**A machine that falls behind turns runs away.** The worst receiver of 125 counted up to 3,100 `bases_missed` a second. The two worst of 500 one-core machines counted 600 to 4,200 a second for 30 s after their restarts, while they accepted 2,000 to 11,000 messages a second.
We guessed at a loop. Bases overtake queued segments, so a run that waits for seconds finds its base gone. It is then sent again with no base, which costs more. But the simulator falls seconds behind before any base is missed, so this may be only a symptom. [It was the loop](falling-behind.md), at least on real agents.

These are from `fleet_waits machines=27 workers=16 cores=1 zones=3 slowness=N rate=3000 weight=5 stalling=1 faulty=0 calm:2 upgrade:1 peak:8 calm:8`, changed to keep 16 bases and to print the misses. Each is one run. At 620 the busiest agent is 97% busy even when calm, so it has little left to catch up with.

| N | Calm p99, ms | In the eighth second after the peak | Most bases missed by a machine then |
|---|---|---|---|
| 520 | 40 | 28 | 0 |
| 620 | 52 | 5,498 | 0 |
| 720 | 113 | 12,718 | 488 |
| 720, with the second trial below | 113 | 12,328 | 237 |

**A new machine stalls.** The one that we read stalled up to 11 times a second, and took about 6 s to carry its load. The benchmark runs it on the host of the machine that it replaces.

### Trials

Neither showed a gain then.

| Trial | Why | Result |
|---|---|---|
| Resets share one look at the channels, [as they now do](a-zone-returns.md#resets) | Each reset looks at all, and a return resets hundreds | The look was only 4 of 18,000 samples in `fleet_waits machines=125 zones=3 slowness=100 rate=1000 weight=16 faulty=0 calm:1 upgrade:2`, and 4 afterwards. A large return was not measured |
| [No base for a session that is a second behind](trials/no-base-for-late-sessions.patch) | To break that loop | It halved the misses, and left the waits. It would also make a distant machine's messages inexact |

## Who was held up in the recorded run

On 500 one-core machines, `healthy_channels_move` failed 6,297 of 28,322 checks. Times are from the last boot.

| Receivers | Checks | Longest hold, s | Until, s |
|---|---|---|---|
| Two of the busiest workers | 2,829 and 2,612 | 5.1 and 7.8 | 32 and 28 |
| Two more of those | 289 and 100 | 3.2 and 1.3 | 15 and 8 |
| The workers of one machine that had just booted | 226 | 12.5 | 9 |
| Those of 128 other machines | 241 | | |

The first two's agents accepted 26,000 to 28,000 messages a second, stalled 4 to 9 times a second, and missed almost no base after that boot. They blamed most slow messages on the reader. So the reader probably lacks CPU, and the restarts are not the cause.
All four agents were sending frames at once, with no slots, 4 s after the boot. `Pacer::gains_by_slots` gives slots up when much is received for each frame sent, as on a busy receiver. Whether that takes CPU from the reader is not measured.
