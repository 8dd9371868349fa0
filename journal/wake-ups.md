# How workers and the agent wake each other

A message wakes the sender's agent, the receiver's agent and the receiver. Either side may die or
restart at any time, and a worker may be waiting in the library or in its own epoll loop.

All figures are from a shared virtual machine with 32 AMD EPYC cores, on which waking an idle core
is expensive. Other jobs were running, so compare within a table.

## The means

`bench/system/wake_model.cpp`: one thread posts 2,000 messages a second at Poisson times, and makes
a system call only if the other has said that it sleeps. The median of three runs, in microseconds,
at a load average of 10 to 19.

| Means | Waker's CPU | Sleeper's CPU | Wait, p50 | Ping-pong round trip, p50 |
|---|---|---|---|---|
| Futex | 16.4 | 19.8 | 46.6 | 74.9 |
| FIFO and epoll | 19.2 | 28.1 | 55.1 | 70.5 |
| eventfd and epoll | 18.3 | 23.0 | 49.3 | 83.4 |
| Spin for 50 µs, then futex | 17.5 | 69.4 | 45.9 | 0.6 |
| Spin | 1.3 | 597.0 | 0.3 | 0.6 |

- **A worker that waits in the library sleeps on a futex** in its mailbox. It is the cheapest.
- **The agent, and a worker in its own loop, get a FIFO.** They need a descriptor. An eventfd saves
  about 6 µs of 47, but has no name, so it would have to be passed over a Unix socket, and again
  after each restart of the agent. A FIFO that both sides open for reading and writing needs no
  attaching at all.
- The wake-up itself is most of the cost, whatever the means. The real saving is in waking less
  often, which is why each side says in shared memory what it wants to be woken for.

## Spinning

A fixed spin of 50 µs more than triples the sleeper's CPU at 2,000 messages a second, and gains
nothing there. Spinning after short waits was not built: an agent under ordinary load has short
waits all the time, and would burn a core.

What spinning helps is two workers that answer each other at once. So a worker counts replies from
the peer that it last sent to. Sixteen in a row earn a trial, which goes on while exchanges take
under 200 µs; each failed trial doubles the exchanges between trials, up to 8,192, and
[both workers try at once](interface-gaps.md#round-trips-with-two-speeds). A spinning worker says so in
its mailbox, and only then does its agent poll instead of sleeping. Both yield the core each time.

`bench/system/api_speed.cpp`, two agents with TLS, the median of three alternating runs at a load
average of about 70. CPU covers both workers and both agents.

| | Never spinning | As built |
|---|---|---|
| Ping-pong: round trip, p50 | 110 µs | 44 µs |
| Ping-pong: round trip, p99 | 442 µs | 131 µs |
| Ping-pong: CPU a trip | 125 µs | 81 µs |
| Ping-pong, all on two cores (one run): p50 | 82 µs | 63 µs |
| 2,000 messages a second one way: CPU a message | 134 µs | 133 µs |
| 2,000 round trips a second: CPU a trip | 183 µs (144 to 235) | 208 µs (140 to 229) |

The last row is too noisy to show a small cost. `conversation_test.cpp` bounds it instead: at that
rate a worker spins in under 0.2% of its exchanges.

## The sender's cache misses

In a stream the profile put most of the time of `Worker::send` on
one load, which waited for earlier stores to send blocks that the agent's core had last read. Asking for
later blocks with `prefetchw` took the sender from 274 to 163 ns a message (medians of four runs).
The same in the receiver gained nothing, and was left out. `knows` takes 56 to 66 ns, with the lock
and the clock.

## Keeping `fd()` level-triggered

The agent takes a worker's reasons first and rings afterwards, so a ring can arrive after the worker
has emptied the FIFO, with no trace in shared memory. Emptying it on every fruitless call would cost
a system call at the end of each batch. Trusting shared memory would leave a loop spinning on the
stray byte. So a fruitless call empties it, unless that was done in the last 50 µs.

## `knows` and `fd`

To save a read of the clock, `knows` skipped what every call owes, and so left `fd` readable for up to a kernel tick. A test
failed under a sanitizer. We first blamed stray rings from the agent, and counted them exactly: the test still failed 87 times
in 300 on crowded cores. Taking the short way only while `fd` is unused gave none in 300, so the counting was dropped.

## Workers share their timers

In `make compare` the highest rate at a p99 of 10 ms was 8,000 a second a worker, 2.4 times ZeroMQ's. We had blamed bells
and full cores. But there was one bell for a hundred messages, and the tail broke with a third of the cores idle. The
workers' own timers made 700,000 switches a second, and the agents waited for a core a third of the time. This kernel
packs threads onto few cores, so another may break later.

The p99 in ms on 32 cores that ran nothing else, one run each, with every deadline treated alike:

| | 16,000 a second | 22,000 |
|---|---|---|
| As it was | 33 | 38 |
| The agent never slows its cycle | 25 | 24 |
| The agent asks for slices of 0.1 ms, or 1 ms (`sched_setattr`) | 30, 27 | 34, 19 |
| The agent at nice -20 | 36 | 114 |
| At least 0.25 ms, or 0.5 ms, between a worker's wake-ups | 7.5, 6.3 | 11.1, 7.3 |
| Deadlines rounded up to a multiple of 0.2 ms, or 0.4 ms | 6.3, 6.2 | 6.7, 6.4 |

Rounding does the most for the least lateness, presumably because one interrupt then serves all of a core's workers.
It is confined to where it pays: an agent that sends in slots, and a deadline within 2 ms of the last timeout.

The grain now follows the length of a slot, which [one controller](spending-cpu.md) sets. Before that:

**One grain was not enough.** In later runs 0.2 ms gave p99s of 12.5 and 22 at 22,000 a second, and 0.4 ms broke down
in 3 runs of 16 at 19,000 and 32,000 (25 to 52), where the worst of 8 at 0.8 ms was 19. A host with room should not pay that, so the agent's own
lateness chooses. With two grains the highest rates were 26,908, 45,255, 22,627, 32,000 and 13,455, and with three they are
16,000 to 38,055. The worst of each came while the hypervisor took much of the time, and that noise hides any difference between them.

Would ZeroMQ gain as much? With the load's timer slack at 0.8 ms for both, its highest rate rose from 2,828 to 3,363 to between
3,363 and 4,757, and ours was 32,000 to 45,255. So the lead is about nine times on equal terms.

With each agent and its 8 workers pinned to two cores, at the reference load, two or three runs each:

| Grain, ms | None | 0.25 | 0.5 |
|---|---|---|---|
| The workers' µs a message | 16.7 to 18.3 | 13.2 to 15.3 | 11.0 to 12.0 |
| Thousand switches a second | 380 | 290 | 220 |
| p50, p99 | 5.4, 8.3 | 5.5, 8.5 | 5.8, 8.8 |

So where cores are plentiful it costs 0.1 to 0.2 ms of wait. Far past its limit, at 64,000 a second, the p99 is 44 to 73 ms.

Twice the frames would take the p99 at 2,000 a second from 5.7 to 3.1 ms, for a third more CPU. The wait is met there, so we left it.

## Statuses on an idle grid

In fleets with relays every status waited 15 ms for company. A send and its `flush` took 16 ms, and empty messages
streamed at one send buffer in 15 ms, since they never reach the 64 KiB that earn an acknowledgement at once.

| Frames a machine and second, on 36 agents | 40 messages a worker | 80 | 160 |
|---|---|---|---|
| Always 15 ms | 2,399 | 2,914 | 3,839 |
| 1 ms unless the agent sends in slots | 2,579 | 3,394 | 4,345 |
| 1 ms only if it also heard on at most four channels in the last tick (kept) | 2,424 | 2,916 | 3,804 |

## Fewer wake-ups where CPU is short

On real two-core machines with 32 workers at 500 messages a second, a worker took 27 µs a message, as much as its agent. In a profile on one host, 62% of a worker
was the kernel's switch and about 13% the library. So the lever is to wake less often. With no CPU to spare, an agent now leaves a worker asleep if its own timer is within two slots.
A send also used to collect every channel's outcomes, one cold channel at a time, and now leaves them for a batch.

512 workers on 16 agents at 500 a second, on 8 cores, in slots of 1.6 ms. These are two runs of three; in the other the cores were saturated throughout.

| | µs a message, in all | Busy cores | p50, ms |
|---|---|---|---|
| Before | 30.1, 29.6 | 7.4, 7.1 | 4.8, 5.8 |
| Outcomes in batches | 29.8, 29.7 | 7.2, 7.1 | 4.8, 9.0 |
| **And a slack of two slots** | 28.3, 28.3 | 6.5, 6.3 | 5.1, 5.5 |
| And deadlines rounded to 1.6 ms | 27.4, 26.2 | 6.4, 6.1 | 5.5, 7.1 |

The batches show no gain with so few ids. They are kept for 4,000, where collecting took 1.8 µs a message. The last row is left out, since deadlines are promised to within 1 ms.

## The tail on a roomy host

With 32 workers on 4 agents and 32 idle cores, the p99 is within 1.25 times ZeroMQ's at 2,000 messages a second, and not at lower rates. The p99 in ms, three runs:

| | 100 a second | 500 | 2,000 |
|---|---|---|---|
| ZeroMQ | 0.43, 0.36, 0.40 | 0.39, 0.46, 0.44 | 0.58, 0.57, 0.60 |
| Workers woken after the turn's frames | 0.57, 0.56, 0.54 | 0.68, 0.58, 0.76 | 0.61, 0.68, 0.66 |
| **Before them, where cores are spare** | 0.59, 0.54, 0.52 | 0.62, 0.52, 0.65 | 0.62, 0.70, 0.59 |
| And statuses that wait as long as in a grid | 0.65, 0.53, 0.51 | 0.61, 0.56, 0.62 | 0.62, 0.68, 0.65 |
| And a look at readers every 10 ms, not 1 | 0.57, 0.47, 0.55 | 0.56, 0.57, 0.62 | 0.62, 0.65, 0.62 |

The last two save up to a fifth of the CPU, but would make a send and its `flush` take over ten times as long. We think that the rest is queueing: each wake-up costs the one loop
tens of microseconds, so it is 13% busy at 100 a second, while ZeroMQ has a thread for each worker. An agent that never slept would avoid that, for a whole core.

### Where that tail goes

Each message was timed at six points. These are mean µs at 100 a second, from one run of 6,400 messages:

| | The sender's timer | Waking its agent | That agent | To the other agent | That one | Waking the receiver |
|---|---|---|---|---|---|---|
| All | 103 | 22 | 17 | 43 | 17 | 49 |
| The slowest 0.5 to 3% | 134 | 41 | 36 | 112 | 36 | 104 |

No one step holds the tail, and the agents' own work up to the message is a sixth of it. We had suspected their ticks, but leaving out the messages near one took only 2 to 7% off the p99.

Statuses and looks at readers that wait as in a grid, once a machine hears on more than four channels, took the p99 from 0.50 to 0.44 ms and the CPU from 229 to 163 µs a message.
At 500 a second the p99 stayed (0.51 and 0.52), and the CPU fell from 141 to 122. That is one run each. It is still left out, since five workers that each send and `flush` would then wait over ten times as long.
A sender that could say that it waits would remove that price.

### What the slowest messages wait for

A trace of the scheduler, at 100 a second. Both systems wake four threads on a message's way: the sender, two in between, and the receiver. The rest is off that path.

| | Hearsay then | With lazy statuses | ZeroMQ |
|---|---|---|---|
| Runs of an agent or I/O thread, for each message | 3.0 | 2.1 | 2.7 |
| Such a run, p50 and p99 in µs | 57, 241 | 58, 218 | 37, 105 |
| A receiver woken onto a busy core waits, p99 in µs | 231 | 221 | 115 |

This kernel keeps nearly all the work on six or seven of 32 cores, so a woken thread often waits behind an agent, whose runs are longer. Ticks hold a quarter of the slowest 1%, but without those
messages the p99 is only 4% lower. The file watcher and the workers' chores hold no more than twice their share. Messages with no other within 0.2 ms have a p99 of 414 µs against ZeroMQ's 353, and those with two have 501 against 398.

Three changes were kept. A worker now marks in its mailbox that it has looked in vain for an outcome or for room, and its agent tells its neighbours, at most twice a second. So statuses can wait for company otherwise.
Below are medians of six runs of 5 s with the trained build, four at a time on 8 cores each. The same build twice differed by 3%, so only the sum is clear of the noise.

| | p50, ms | p99 | CPU a message, µs |
|---|---|---|---|
| **All three**, twice | 0.237, 0.229 | 0.491, 0.475 | 189, 180 |
| Without lazy statuses | 0.239 | 0.514 | 216 |
| Without the alarm that stays set, in place of a timeout on each sleep | 0.247 | 0.509 | 201 |
| Without waking receivers after each read | 0.243 | 0.504 | 196 |
| With none | 0.247 | 0.518 | 228 |
| ZeroMQ | 0.233 | 0.378 | 156 |

On all 32 cores the p99 went from 1.28, 1.32 and 1.34 times ZeroMQ's to a median of 1.27 in seven runs, so **the target is still missed**. At 500 and 2,000 a second the p99 did not move, and the CPU fell by 10% and 1%.
With 128 workers on 16 agents nothing changed at 2,000 (1.9 to 2.7 ms, against 1.8 to 2.8), and at 100 the p99 went from 0.87–0.90 to 0.80–0.89. A stream ran at 4.0 to 7.5 million a second, against 4.9 to 7.5, in ten runs each.

| Tried, and left out | Result |
|---|---|
| Slices of 0.1 ms, no raised priority, or a yield after waking a worker | No clear gain |
| Ticks at different times on each machine | 0.49 to 0.58 ms, against 0.45 to 0.52. Nothing with 16 agents either |
| Each agent pinned to a core | 0.41 to 0.48, against 0.50 to 0.52, and nothing on 8 cores. Placement is the operator's |
| An edge-triggered bell that is seldom read | Saves 1.5 µs, but a full FIFO would lose rings |
| No look at readers until the next tick | 5% less CPU and the same p99. A spilled queue would refill only at ticks |
| No rows ahead of messages | About 5%, for staler rows |
| Bulletins that wait up to 10 ms for a message's frame | Nothing with 4 agents, but 0.74 to 0.77 against 0.88 to 0.90 with 16. Its cost to `freshest` is not measured, and it is the next thing to try |

## The longer slack on a large host

128 workers on 16 agents and 32 cores had a p99 of 5.9 to 13.9 ms, against 0.2.0's 1.2 to 3.7, and we suspected the slack of two slots. **That was mostly wrong.** The p99 follows what the hypervisor takes:

| Cores stolen | Under 0.4 | 0.5 to 2 | 2.5 to 3.8 | 5.9 to 7.8 |
|---|---|---|---|---|
| 0.2.0 | 1.2 to 1.3 | 2.3 to 2.5 | 3.2, 3.6 | Not seen |
| With the slack wherever no CPU is spare | Not seen | 2.0 to 2.3 | 5.0 | 5.8, 8.6 |
| With no longer slack | 1.7, 1.9 | 2.6 | 4.9 | 5.6, 6.7 |
| **With it only where at most two cores are idle** | 1.1 to 1.7 | 2.8 | 3.0 | Not seen |

Sixteen busy loops at the lowest priority beside the load give 9 to 14 ms at will. The agents then see no room, and send a third of the frames. There the last rule gave 9.1, 9.4 and 13.8 (the last with 3.7 cores stolen) against
9.5, 9.6 and 9.6. So it gains about 3%, which is near the noise. With the load held to 16 or 20 cores it gained nothing. It changes nothing on two cores.
