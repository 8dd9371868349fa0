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
beside the last. So with a floor near 10 the third row missed 20 ms. The docs' two-core figures are from the last row, except those for answers, published state,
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

No later version has run on more than 216 real machines. For comparison with the next that does:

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
