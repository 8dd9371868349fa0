# What real machines said about the new transport

## The problem

The simulator and one host both said that rotation would cut the p99 by a third. Only real machines have hosts that steal time, so we ran
main on them several times while it was being built, always in turn with 0.1.2. All waits are p99s in ms, on 125 two-core machines at the reference load.

| Commit | What was new | New | 0.1.2 |
|---|---|---|---|
| `f2b2ea9` | Sessions, grants, rotation | 39.5, 45.3, 52.5 | 37.8, 48.9, 45.1 |
| `046b52b` | Handicaps | 22.5, 18.7 | 27.7, 26.2 |
| `d09bdd9` | Half the frames when throttled and over 55% busy | 26.7, 26.7, 26.3, 33.5, 32.4, 26.1 | 33.9, 38.2, 31.2, 38.5, 29.5, 33.1 |
| `99d4b0b` | Half the frames only with under 0.45 of a core idle | 30.3, 25.4, 32.4 | 43.8, 37.3, 44.7 |

0.1.2 itself moved between 26 and 49, so only the ratios mean anything. The one-hop floor was 15.9 beside the first row, 9.1 to 10.7 beside the third and 12.0
beside the last. So with a floor near 10 the third row missed 20 ms. Version 0.2.0's two-core figures are from the last row, except those for answers, published state,
the rolling restart, the split and the first of each pair of fault runs, which are from the third. Those on one and four cores are from `ff852e8`.

## Wrong guesses

**That slots set the tail.** They set the median. [Machines with stolen time](spending-cpu.md#handicaps) set the tail, and they still do as senders and
receivers, which no route avoids. That is why the worst receiver is three to five times the fleet.

**That one share of busy time suits every machine size.** Halving the frames above 55% busy helped one core, but two-core machines are also about that busy:

| At `d09bdd9`, in turn | p50 | p99 | Frames a second |
|---|---|---|---|
| Halved above 55% | 10.1, 10.8, 10.3 | 33.5, 32.4, 26.1 | 1,990 |
| Halved above 75% | 8.7, 8.9, 8.8 | 30.9, 29.9, 22.9 | 2,320 |
| The same, with workers' timers on a 1.6 ms grain | 8.9, 9.3, 9.5 | 22.7, 26.1, 26.4 | 2,300 |

What is left idle, 0.45 of a core, fits both sizes. The coarser grain won two runs of three here and one earlier, but lets deadlines end later than the
API says. It is the first thing to try again.

**That a repair shown on 18 machines holds on 125.** At `f2b2ea9` a third losing power stalled healthy pairs for 2.8 s and failed 278 of their messages, which was worse
than 0.1.2 (459 ms in a later run, and none failed). [A starved machine never noticed its dead links](repairing-routes.md).

## Pacing the backlog of returning machines

The simulator could not tell whether this helped. After a third's graceful restart, the healthy pairs' worst second was 333 ms before it was built, 47 and 44 with it,
and 197 with it switched off in the run after the 44. It costs the returning machines time: all was normal after 3.1 s, against 1.3. We kept it.

## Still open

- The recorded run at `99d4b0b` failed `healthy_channels_move` 130 times in 31,433. In the cases printed, worker 30's messages to 494 waited 1.3 to 2.1 s, 75 s after the
  last machine fault and 30 s after the sender's agent had restarted. Neither agent logged anything then. Our guess is windows that close on a jittery path,
  which a starved host showed too. `18947eb` eases that in the simulator, and has not run on real machines.
- Single messages waited 8.3 s on one core and 10.7 s on two (at `d09bdd9`), with no fault in force. That may be the same.
- The agent's CPU fell by only a tenth. In its profile no function has over 4% of its time: 11 parts are its own code, 6 the kernel and 1 the cipher.

## Version 0.1.1 at full size

For comparison:

| Machines | Load | Length | p50, ms | p99, ms | Worst receiver's p99 | CPU a message, µs | Knowledge bytes a hop | Exact |
|---|---|---|---|---|---|---|---|---|
| 500 | `skewed`, `--queries` | 3 × 60 s | 9.7 | 20.8, 21.5, 21.9 | 48, 48, 39 | 30 | 122 | 100.0% |
| 500 | `peers`, `--queries` | 3 × 60 s | 9.9 | 20.2, 21.1, 21.9 | 41, 40, 39 | 29 | 110 | 100.0% |
| 500 | `skewed`, `event_resolution` 50 ms | 8 s | 13.3 | 51.2 | 209 | | 323 | 90% |
| 500 | `skewed`, `--send-slack-us 500` | 8 s | 10.7 | 25.2 | 50 | | 125 | 100.0% |
| 343 | `skewed`, `--queries` | 3 × 60 s | 9.4 | 18.6, 18.9, 19.2 | 40, 37, 45 | 30 | 83 | 100.0% |
| 343 | `peers`, `--queries` | 3 × 60 s | 9.3 | 17.7, 18.0, 18.1 | 29, 32, 35 | 28 | 74 | 100.0% |
| 343 | `skewed`, `event_resolution` 50 ms | 8 s | 9.6 | 20.0 | 48 | 31 | 148 | 100.0% |
| 343 | `skewed`, `event_resolution` 0 | 8 s | 9.7 | 22.8 | 57 | 32 | 281 | 1.6% |

## The whole job on 500 machines

Trained builds, 4,000 workers, three zones. `6dff493` ran in turn with `d4d7cd7`, with the same seeds. Waits are in ms.

| Seed | Build | p50 | p99 | Slowest | Agent, µs | Knowledge bytes a hop | Exact | `freshest` p99 | Stalest row | Slowest snapshot |
|---|---|---|---|---|---|---|---|---|---|---|
| 11 | `6dff493` | 10.8 | 26.7 | 168 | 17.0 | 53 | 100.0% | 32 | 693 | 271 |
| | `d4d7cd7` | 24.2 | 528 | 10,201 | 29.5 | 348 | 73.3% | 428 | 3,112 | 1,615 |
| 12 | `6dff493` | 11.2 | 23.9 | 132 | 16.5 | 52 | 100.0% | 28 | 590 | 168 |
| | `d4d7cd7` | 19.5 | 150 | 2,147 | 32.1 | 406 | 97.3% | 124 | 1,549 | 1,901 |
| 13 | `6dff493` | 11.1 | 23.5 | 126 | 16.0 | 52 | 100.0% | 19 | 561 | 137 |
| | `d4d7cd7` | 18.5 | 107 | 2,953 | 32.0 | 398 | 97.4% | 129 | 2,989 | 1,254 |

The p99 is 0.05, 0.16 and 0.22 of the old one. The exact shares are not at one resolution: the new default had doubled to 400 ms, and the old stays at 100.
On the same machines messages alone had a p50 of 10.0 and a p99 of 20.5, and the floor (seven groups of 64, slots of 2.5 ms) 8.5 and 17.3.

An earlier set of 500 machines ran `9e79550`, once each. With the default grid of that time it had a p99 of 30.9 and 18.3 µs, beside `d4d7cd7`'s 130 and 32.4. As a cube it had 26.7 and 16.7, so the cube became the default up to 512 machines.
There 1.5 times the load from a cold start gave 54 ms and 34,106 refusals. Raised 5 s after the start, at `6dff493`, it gave 25 ms and none. At 3 times the fleet carried 23.8 million messages a second, but its
queues grew: the p99 passed 4 s and 701,440 sends were refused. The agent's cost a message falls with load (16.5, 12.2 and 10.0 µs), so much of it is for each frame and tick.

On the stand-in (125 machines of 32 workers), untrained builds along the way had p99s of 66, 50, 52, 52 and 54, beside `d4d7cd7`'s 167 and 240.

### What did not work

**Pacing resuming lanes by rounds did not mend a third's return.** The healthy pairs' worst second went from 669 to 634 ms, within the noise, and all was normal after 4.0 s instead of 5.0. That is one run each,
on different machines, and the cube came in between. The worst seconds are the first three after the return. A cold start of the whole fleet looks the same, so our next guess was the cost of new sessions and links. [That was wrong too](#a-return-on-the-stand-in).

**Rows stay stale after a large return.** The stalest was 17 s after a fifth or a third, and 0.8 s after 4%. With 48 simulated machines it was 1.0 s. It took [216 to find the cause](knowledge-at-a-return.md).

**Ticks can leave one machine behind.** Two of three runs with ticks had a slowest message of 9 and 12 s. In the second, one machine had a p99 of 9 s and the next worst 47 ms. It was not among the five that lost most CPU, and it logged nothing.

### The recorded run

On 125 machines, the first check failed eight rules. We had declared the last 25 s sound, but the faults had begun 35 s late, so that window held the split. Judged from 5 s after the last heal, the same record
passed every rule, with 2,089 checks of `healthy_channels_move`. It predates the fixes that [the audit](copies-on-disk.md#what-an-independent-audit-found) led to.

## The stand-in, in turn

Trained `2c5ecee` against `d4d7cd7`, with the same seeds. Messages alone, in one zone, had a p99 of 44.7, so the whole job is 1.06 to 1.21 times that.

| Seed | p99, ms | `d4d7cd7` | Ratio | Slowest | `d4d7cd7` | Agent, µs | `d4d7cd7` |
|---|---|---|---|---|---|---|---|
| 21 | 47.4 | 156 | 0.30 | 185 | 3,423 | 20.1 | 31.1 |
| 22 | 50.4 | 192 | 0.26 | 206 | 7,785 | 20.4 | 32.1 |
| 23 | 54.3 | 157 | 0.35 | 327 | 4,832 | 20.4 | 32.6 |

The p99 of single seconds alternates between about 35 and 55 ms, also for messages alone, and so does the p99.99. Seconds hold two and three starts of an interval in turn, which may be all of it. A profile folded on two seconds showed nothing else.

## A return on the stand-in

We profiled three machines that stayed up, by half seconds, while a third lost power and came back. Sessions, links and routes were small. Each restart makes the agent look at every open channel, which we had blamed: that is 11 ms in all.
Scheduling the 43,000 channels that had waited is 46 ms. But differences had risen sixfold and bulletins tenfold, [which was then mended](knowledge-at-a-return.md).

| Build | Worst second during, ms | After | Back to normal, s | Stalest row, s |
|---|---|---|---|---|
| `2c5ecee`, with the profiler on three machines and `status` polled on thirteen | 200 | 358 | 3.6 | 16.4 |
| `239121f`, on other machines | 246, 414, 1,322 | 248, 263, 418 | 4.8, 3.6, 4.0 | 0.9, 0.9, 0.9 |

The rows are clearly mended. The gain after the return is likely, but within the noise of different hosts. The loss did not get better, though the simulator had halved its differences.
In the third run one receiver was seconds behind from 4 s before the loss, with no fault and no ticks. So larger grants of room have not ended that.

## On 1,000 one-core machines

`239121f`, in three zones. `d4d7cd7` had a p99 of 12 s there under another driver, and 78,000 healthy messages failed. It did not run in turn. Now the p99 is 72 ms, the median machine is 44% busy, and none failed.
A cycle of slots takes 30 ms, which is most of the p50 of 33. So the goal of 40 needs shorter cycles, and not less work.

A scattered cut is the worst fault here. Nine seconds after the heal, the p99 of single seconds was still between 170 and 410 ms, with cycles of up to 60 ms. Machines that had been throttled [kept their halved frames](spending-cpu.md#how-long-caution-lasts).

**The recorded run failed.** Of the 8,671 stalls that it listed, half were at twelve receivers, and every `unknown` was at one of five. The load gives 40 workers 15 times the usual traffic, which is 20,000 messages a second, and we take those for the slow ones.
With ticks and a journal to write, one core has little left to work off 7 s of backlog. The same script passed on 64 machines, where rows are a twelfth as long. We had no counters from those agents, and no small reproduction.
The next step is one such receiver on one core, with 4,000 ids and ticks, profiled while it is behind.

The checker first failed a third rule, `new_state_is_not_listed`, 117 times. The cases that it printed were agents 2 s after their boot, which had yet to hear 286 machines and gave those workers an unknown age. That age wrapped an unsigned time, so the rule
was applied 40 s before its window. Mended, it finds nothing to judge. The record has no causes for those entries, so that they said `machine_unheard` is only inferred from the agents' logs.

`keepers_keep_up` then compared every answer with every keeper, 166 million times here. One process had not finished after ten minutes, so we split the askers among twelve. [It no longer does](chaos.md#the-checkers-time).

## The stand-in again, after the work on returns

Trained `cb70242`, on other machines than before, with a third losing power for 6 s. It has gathering, one pace for resuming sessions, shorter holds in the controller, slices and stand-ins for lost previews.
It did not run in turn with anything, so the gain of each is known only from the simulator.

| Build | Worst second during, ms | After | Back to normal, s | `freshest` p99, ms | Stalest row, s |
|---|---|---|---|---|---|
| `239121f` | 246, 414, 1,322 | 248, 263, 418 | 4.8, 3.6, 4.0 | 302, 405, 405 | 0.9, 0.9, 0.9 |
| `cb70242` | 161, 185, 123 | 307, 211, 250 | 4.0, 3.2, 3.6 | 74, 52, 59 | 0.9, 1.4, 1.4 |

No receiver fell seconds behind, though one machine lost up to 0.9 of its two cores. Rows were staler in two runs, and the last reader of a lost worker once took 3.1 s. The simulator has since shown [two causes of each](knowledge-at-a-return.md#late-last-readers).

Its calm run had a p99 of 90 ms and 27 µs a message, where `2c5ecee` had 50 and 20. So we ran `1a98986` and `8bc9c41` in turn on one saturated host, with 1,536 workers on 48 agents. The agent took 48, 55 and 56 µs before, and 50, 55 and 52 after.
The p99 was 226, 115 and 66 ms against 405, 84 and 136, and followed the time that the host withheld. That points to slower hosts, but does not rule out a cost that only 4,000 workers show.
Streams were level: 1.02 to 1.15 GB a second against 0.95 to 1.23, and 6.8 to 8.1 million small messages against 5.8 to 7.7.

To look for such a cost, we ran `whole_job --zones 3 --publish 4096 --periods 5` (4,000 workers on 125 simulated machines) on `2c5ecee` and `efb96f3`, side by side on one host, once, under `perf`.
The later build took 4% more samples, with the same waits and bytes. About half of that is the dating of what workers learn (`Holders::notice`), and most of the rest is a cache miss where a merge reads the sender's stamp back.
So the protocol's own work does not explain 27 µs against 20. The simulator has no kernel, cipher or starved readers, so only a run in turn on real machines can clear those.

A recorded run of the same build on 30 one-core machines passed every rule. So did one of `f02c7a5`, untrained, on 20.
