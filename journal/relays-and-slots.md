# Relays, slots and the valve

All runs are the reference load on two-core virtual machines whose traffic is tunnelled, one run each
unless it says otherwise. Their processors differ by up to a factor of two, and the same setting moved
by 5 to 10 ms of p99 between runs. Waits are in ms. The sections are in the order of the work, and later
ones overturn some of the earlier. [Spending CPU](spending-cpu.md) and [Repairing routes](repairing-routes.md) have
since replaced the fixed order, the frame rates, second chances and detours.

## Frames cost, so bound them

The baseline sends each frame at once. On 16 machines that is 7,800 frames a second, a third of a core
stolen, and a p99 of 44. The same mesh in slots, at 3,000 frames a second, has a p99 of 11.6.

| 49 machines, 6 s | Frames a second | p50 | p99 | Median machine's p99 |
|---|---|---|---|---|
| Square, 12 links | 4,400 | 6.0 | 30 | 26 |
| Square, 12 links | 3,000 | 6.5 | 26 | 16 |
| Cube, 8 or 9 links | 2,600 | 6.6 | 29 | 17 |
| Cube, slots not aligned | 2,600 | 6.9 | 18 | 16 |
| Mesh, 48 links | 3,700 | 13.9 | 31 | 25 |

On 16 machines a square gave a p50 of 4.0 against the mesh's 5.8, and the same p99 (11.4 and 11.6). We
kept the mesh up to 32 machines, since it has no relay to fail.

**Aligned slots did not win on waits.** We expected a message to cross the grid in one cycle. The p50
gained 0.3 ms, and the p99 was within the noise, if anything worse. We kept the fleet's clock because it
also aligns event intervals, which halved the differences (11 against 22 bytes a hop). Steps that wait
for neighbours were not built: an earlier model showed them paying for the slowest neighbour.

A bound on frames would ruin a ping-pong, which gains nothing by waiting. So when demand collapses as
soon as batching starts, the next allowance is eight times larger.

## 472 machines

There were 472 machines. Each has 8 workers and up to 21 links.

| Change | p50 | p99 | Notes |
|---|---|---|---|
| First try, 6 ms cycle | 21.8 | 106 | 87% exact. The first second's p99 was 2.7 s |
| Never slow down | 22.4 | 179 | Still draining the start's backlog; 9,600 messages timed out |
| The same at a 9.4 ms cycle | 23.1 | 209 | 10,300 timed out |
| CUBIC in place of BBR | 22.8 | 115 | Pacing by TCP was a wrong guess |
| Ration first rows, slow down only when starved, cheaper claims | 18.3 | 84 | The first second's p99 is 0.7 s |
| The agent at nice -10 | 15.7 | 54 | |
| 7.5 ms cycle, a stricter test for slow relays, and a buffer for early segments | 16.2 | 43 | |
| Small segments take whichever dimension sends next (`3cc7db2`) | 13.1 | 42 | Seven times the resends; removed, with its buffer |
| The same, with the load's timers 1 ms slack | 12.3 | 35 | The workers' CPU falls from 0.28 to 0.18 cores |
| As shipped, three windows of 60 s with queries | 17.9 | 48 to 51 | |

What we learnt:

- **A start is a storm of absolute rows.** Each session's first row is 13 KB and 300 µs, and is
  redone while knowledge is still filling in. Now a lane's first row is rationed, and messages use the
  machine row until it is their turn.
- **Adapting to CPU hurt more than it helped.** A hot machine that was late a quarter of the time slowed
  its frames sixteen times, and every route through it paid. It now slows only when late over half the time.
- **The agent must not queue behind its workers.** It is the one busy thread among eight that wake 2,000
  times a second each, so a fair scheduler favours them.
- **The tail is CPU.** The median machine is 1.15 of 2 cores busy: 0.44 the agent, 0.27 the workers, and the
  rest the tunnel and the kernel. These hosts throttle above about 1.1. The agent's profile is flat: coding
  differences, and cache misses on the state of 30,000 channels and 470 sessions. At half the load the p99 was still 39.
- The buffer for early segments may be worth having alone: the last row is 5 to 8 ms worse than the run
  that had it. The two runs differ in length and in queries, so that is not shown.

## The valve

Exact differences have a budget of 320 bytes a message. Past it, messages carry none for half a second,
and each hop sends its machine row ahead of them.

| 49 machines, 392 workers | Knowledge bytes a hop | Exact | p99 |
|---|---|---|---|
| 100 ms | 15 | 100% | 17 |
| 20 ms | 54 | 100% | 21 |
| Every send an event | 394 | 97% | 35 |

[The benchmarks](../docs/benchmarks.md) have the same choice at 472 machines.

## 500 agents on one host

Each agent then has a sixteenth of a core, and runs about ten times a second. Bulletins arrived over a
second old, so machines counted as unreachable, and resends tripled the bytes sent. Waits and budgets now
stretch with the slowdown. [That was not enough](many-starts-at-once.md).

## The slots were not aligned

A cube with a 7.5 ms cycle should have a p50 near 11, and it had 17.9: most messages missed a slot. We had
blamed CPU alone. Reading the code gave two other causes.

- **The clocks confirmed whatever they said.** An agent that batches reads its links only at a slot. So a
  frame always seemed to take exactly one slot, in both directions, and any offset looked like none. The
  fleet's clock wandered freely. That is why aligned slots "did not win" above. Now one cycle in 17 reads
  frames as they come, and each machine follows the mean of its neighbours instead of a chain from the root.
- **Relayed segments waited for deliveries.** A turn decoded and queued every arrival before it sent its
  frames. Now arrivals are held until the frames have left.

On 27 machines as a cube with a 7.5 ms cycle, the two together took the p99 from 19.9 to 16.4. With a 3 ms cycle
they made no difference (13.4 both ways), since a missed slot then costs little.

## CPU, without 500 machines

To profile at full size we ran the real 500 agents and 4,000 workers on one host, with every clock slowed
22 to 26 times by a preloaded library. Batches, tables and bytes are then true to scale, and a profile takes
three minutes. Caches are colder than on a real machine, and the host's noise moved totals by a quarter.

| Step | The agent's µs a message |
|---|---|
| At the start | 32.6: differences 25%, channels 25%, kernel 19%, sessions 7%, answers 6% |
| Prefetch each batch's channels and sessions | 28.5, but no gain in channels |
| The same, really prefetching | 28.8 on a slower host; channels and sessions fell from 31% to 25% |
| [Shared snapshots](shape-of-a-difference.md), and [cheaper answers](answers-at-scale.md) | 17.9 |

g++ treats a function that only calls `__builtin_prefetch` as having no effect, and deleted our calls. Only
the disassembly showed it.

A worker at the reference load wakes by its own timer every half millisecond anyway. Leaving it asleep when that
is within half a slot saved about 8% of both the workers' and the agent's CPU (48 machines at twice the load),
for 0.1 to 0.2 ms of p50.

Wrong guesses, each on 27 or 88 machines: TCP's bare acknowledgements are only 2% of our segments; real-time
priority, CUBIC, smaller bulk frames and leaving out the 200 KB messages each changed the p99 by under 1 ms.

## Shapes, on one, two and four cores

p50 and p99, over 5 s, at 1,500, 3,000 and 5,000 frames a second.

| Machines | Shape | One core | Two cores | Four cores |
|---|---|---|---|---|
| 16 | Mesh | 10.5, 21.9 | 5.5, 10.0 | 3.7, 6.8 |
| 16 | Square | 6.0, 29.5 | 3.1, 8.2 | 2.8, 6.0 |
| 16 | Cube | 5.5, 45.5 | 3.6, 8.4 | 3.4, 7.0 |
| 48 | Mesh | 21.0, 776 | 16.9, 25.5 | 10.7, 16.3 |
| 48 | Square | 13.2, 79.7 | 5.9, 10.4 | 3.8, 7.8 |
| 48 | Cube | 9.1, 56.8 | 4.6, 11.3 | 4.3, 8.5 |
| 48 | Four dimensions | 8.3, 72.1 | 5.6, 13.1 | 4.9, 10.6 |

On 27 two-core machines a mesh had a p99 of 16.0, and a cube 10.3. So the mesh now ends at 16 machines, and the
square at 64. A fourth dimension needs slots shorter than a hop takes: on 88 machines it had a p99 of 19.1 with a
5 ms cycle, where the cube had 15.1 with 4.8 ms.

On one core the busiest machine is throttled for a quarter of the time whatever the frame rate: cycles of 6, 9.4
and 12 ms gave p99s of 54, 57 and 64. Without the raised priority it was 100. Those runs also showed busy
machines leaving their slots, because the test for full frames added the bytes received to those sent.

## What sets the tail now

On 88 machines the p99 was about twice the cycle plus 5 ms: 20.6 at 7.5 ms, 17.8 at 6 and 15.1 at 4.8. So two
cores now get 3,500 frames a second, which is a 6 ms cycle at 21 links. Two or three machines in a hundred lose a
fifth of their time to their hosts, and the p99 follows the worst of them from run to run (16.7 to 20.2 at 6 ms).

| Tried, at a 7.5 ms cycle unless it says | p50 | p99 |
|---|---|---|
| Three slots of 2.5 ms | 10.8 | 20.6 |
| Dimensions 3 ms apart, in five slots | 10.8 | 19.8 |
| Two slots of 3.1 ms | 11.9 | 19.7 |
| A fourth slot for delivering | 9.4 | 20.4 |
| After a hop out of order, go on with the next dimension (`5b46ac2`) | 10.9 | 21.4, against 21.2 without |
| Call a relay slow at 1.15 times the usual, not 1.5 times plus 3 ms (6 ms cycle) | 8.9 | 17.1 and 18.7, against 16.7 and 20.2 |

None is worth its code. Steps that wait for their neighbours were not built. A step needs a deadline, and the tail
is then set by that deadline, so it can do no better than the wider slots of the second and third rows.

## 343 and 500 machines

| Machines | Setting | p50 | p99 |
|---|---|---|---|
| 343 | 6 ms cycle, as shipped | 9.4 | 19.3 |
| 343 | 4.8 ms cycle | 7.9 | 19.4 |
| 343 | 7.5 ms cycle | 11.5 | 21.2 |
| 343 | Statuses and acknowledgements wait 40 ms, not 15 and 20 | 9.4 | 18.6 |
| 343 | The load's timers 0.5 ms slack | 9.6 | 18.1 |
| 500 | As shipped, 180 s | 9.7 | 21.4 |
| 500, later, on busier hosts | The load's timers 0.5 ms slack | 10.7 | 25.2 |
| 500, the same | Statuses and acknowledgements wait 40 ms | 10.9 | 29.9 |

The agent went from 0.44 to 0.24 of a core, and the p99 from 50 to 21. More frames no longer help, since they bring
throttling. Longer waits for statuses were within the noise and would slow resends, so we left them.

## A second chance for late segments

A segment that reaches a relay one slot late waits two more for its dimension. We let its link send in the very next
slot instead, for at most a quarter more frames. The next relay finds it one slot late too, and does the same.

On 80 machines with the cycle forced to the 6 ms of 500, the three builds ran in turn four times, 10 s each:

| | p50 | p99 | p99.9 | Frames a second | The agent's and the workers' µs a message |
|---|---|---|---|---|---|
| 0.1.1 | 8.8 | 17.2, 17.5, 18.0, 17.4 | 22 to 24 | 1,666 | 10.7, 18.1 |
| With [shared timers](wake-ups.md) | 8.9 | 17.6, 17.7, 17.9, 18.0 | 23 to 24 | 1,666 | 10.6, 14.2 |
| And second chances | 8.9 | 16.1, 16.1, 16.1, 16.0 | 19 to 20 | 1,858 | 11.0, 14.2 |

We had put the tail down to slow hosts alone, and planned to let senders choose among the rotations of the dimensions.
Much of it was a small delay, which a missed slot turned into 6 ms. The gain is as large as the gap to the target on 500
machines, where the workers' smaller CPU should help as well, since those hosts were throttling. It was not run on 500 again.

On 216 one-core machines the extra frames cost more than they saved (a p99 of 265 and 271, against 249 without), so one
core gives none. A segment that is two slots late, or one in a square, looks just like an early one. Telling them apart by
the frame's time would gain half as much for as many frames, and was not built.

Those one-core machines were 0.73 busy, and their hosts throttled them. The p99 doubled and halved again every 2 s, and a
quarter of the messages went without exact rows. A 7.5 ms cycle in place of 12 was worse: 322, and 932 messages timed out.

## Around a silent relay

One machine of 88 was frozen for 6 s, at 1.3 times the load.

| | Crossing messages' p99 in the worst second | Healthy p99 in the second after the thaw | Back to normal |
|---|---|---|---|
| Shortest paths only | 485 | 1,380 | 5.4 s |
| Detours, and a second's probation | 90 | 24 | 0.8 s |

We first suspected the resend timer. The cause was holes: where the only shortest path crosses the silent
machine, a message had to wait until the link counted as down. The thaw was worse than the failure, since
neighbours relayed through a machine that was working off 5 s of backlog.

One later run on 200 machines took 5.0 s to be normal after a thaw, because of one second with a p99 of 356, 4 s after it.
The runs on 343 and 500 machines took 0.7 and 0.9 s, so we took it for noise. It came again on 80 machines, 3.6 s after
a thaw, with a p99 of 915, and ended only when that machine was killed.

While a machine is lost, eight others a second dial it directly. Its kernel accepts, and at the thaw dozens of links open at
once. Ways through it are then a hop shorter than the grid's. Probation kept traffic off them for a while, and then the machine
was swamped. In the simulator it relays 4.7 times its share. Now the fleet is told of an extra link only if it is
300 ms old and still the only way to its machine. Otherwise it carries just what is for that machine.

Weighing such links less in everybody's search would have needed a flag in the link state, or routes would loop between
machines whose fleet files differ.

## Direct links for heavy pairs

One stream between far corners of a cube of 216 agents on one host, three runs each.

| | Million messages a second | The agents' µs a message |
|---|---|---|
| Through two relays | 3.2, 3.2, 3.1 | 1.9, 2.1, 2.1 |
| A link of its own | 3.5, 3.8, 3.5 | 1.4, 1.3, 1.4 |

The gain that matters is that the two relays no longer carry 400 MB a second for somebody else.
