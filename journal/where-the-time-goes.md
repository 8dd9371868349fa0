# Where the time goes at 3cb2bf44

This is the table from which the work on overload, waits and churn starts. [The job's targets](targets.md) follow from it. [measured/](measured) has each run's machines, seconds and profile.

**The size is 499 two-core virtual machines and a leader, since no more could be had.** That is the brief's fleet, and half of the target's machines. Four hops and 1,000 sessions are still unmeasured.
The build is trained, the round trip 1.7 ms, and the load `hearsay bench --whole-job --warmup 6`. Traffic is tunnelled. Processors differ, and 40 machines lost over half a core to their hosts, 12 of them over one.

## The job, beside its limit

The **limit** is a bare forwarder on 448 of the same machines, a minute later: the same messages and about as many packets as a machine can afford, in one hop, with no cipher, knowledge or outcomes.
No design can give 499 machines one hop in so few packets, so it is a lower bound. On the real grid that program has a p50 of 9.4 ms, but a p99 of 110, since it does not avoid slow relays.

| Waits, ms | p50 | p99 | p99.9 | Worst receiver's p99 | Refused | Agent, µs a message |
|---|---|---|---|---|---|---|
| **The limit** | 7.9 | 43 | 120 | 220, for a machine | 0 | |
| **Calm**, 3,992 workers, two runs | 14.0, 14.6 | 98, 89 | 1,152, 1,315 | 3,020, 5,136 | 9,846, 4,830 | 19.6, 19.5 |
| Times the limit | 1.8 | 2.2 | 10 | | | |
| The whole churn, in 40 s | 16.1 | 230; 412 in the worst 5 s | 1,311 | 8,643 | 6,239 | 24.5 |
| A zone is off for 9 s | 15.7 | 151; 268 | Infinite | 1,763 | 133,944 | 22.3 |
| Twice the load | 18.2 | 521 | Infinite | 9,568 | 294,639 | 13.2 |
| Calm, 7,984 workers at half the rate | 15.5 | 146 | Infinite | 18,110 | 172,764 | 23.9 |

All but the calm case are single runs. None had a violation. The figures are for messages between workers that the benchmark did not hurt, and none of those failed. Under churn that leaves out two fifths of the messages, of which 2.1 million failed. The last needed an `agent_memory` of over 272 MiB.
A fault of the scripts, since mended, apparently let one run's record into the next. It stopped saving in the run at twice the load, and spoilt churn at 7,984 workers and a third calm run, which are left out.

## The phases

| When machines had got there | Half | 90% | 99% | The last |
|---|---|---|---|---|
| Hears every machine, s after the first starts | 2 | 2 | | 2; 3.8 with its workers open |
| Under 5% of waits above 250 ms, s after the load starts, two runs | 2, 2 | 3, 2 | 4, 3 | Never, 5 |
| The same after the zone returns | 3 | 4 | 5 | 7 |
| A machine's own p99 when calm, ms | 52 | 69 | 331 | 5,091 |
| The limit's | 28 | 55 | 120 | 220 |

## What machines did, when calm

Milliseconds a second, of 2,000, with machines grouped by their own p99.

| | Fastest half | To 90% | To 99% | Last 1% |
|---|---|---|---|---|
| Computing: the agent | 236 | 248 | 239 | 263 |
| Computing: workers, with the load's own | 109 | 114 | 104 | 109 |
| The agent in the kernel, half of it sending and receiving | 70 | 72 | 82 | 96 |
| Workers in the kernel, mostly sleeping and waking | 70 | 76 | 78 | 66 |
| Sending: the tunnel, interrupts and all else | 300 | 280 | 180 | 132 |
| Waiting for the disk | 4 | 4 | 4 | 4 |
| Taken by the host | 46 | 144 | 681 | 1,000 |
| **Idle** | **1,120** | **1,011** | 594 | 315 |
| Frames sent a second | 2,306 | 2,092 | 1,370 | 796 |

**Nine machines in ten mostly wait.** They wait for their slots, since a frame costs about 0.15 ms at its two ends. Of the typical 14.6 ms, the wires take 2.3 and perfect slots about 5 more. **The other half is not traced**: missed slots, late wake-ups and workers that wait for a core are the suspects.

Sixteen machines' profiles put the agent's 310 ms so: channels 56, kernel 68, cipher and copies 35, sessions 31, relaying and links 29, differences 17, other answers and state 13, and 66 unsorted. No function has over 20. `Routes::search` has 8, in a calm fleet.
With no messages at all, just after its start and after the load, the agent takes about 200 ms a second and sends 2,000 to 3,000 frames.

A machine sends 18 MB a second for 4 MB of its own payloads. About 170 bytes beyond the payload leave a zone with each message that does.

## Why the last were last

Of the waits above 100 ms, 71% were at the 40 machines that lost CPU, and 12% at one whose network stalled. Relays avoid slow machines well. **But a machine that falls behind makes its own trouble worse.**

| File in `measured/` | What happened |
|---|---|
| `one-starved-machine` | With 0.9 core, it accepted 50 to 5,400 of its 16,000 messages a second for 14 s, and its workers' sends were refused. **With the same CPU it later accepted up to 38,000 a second under that load**, and 88,000 after it. It gave up slots, and sent 22 to 130 frames a second. Almost no message was exact |
| `one-hot-machine` | At twice the load it had three quarters of its CPU, and stayed seconds behind. It turned away up to 17,000 runs a second for a missed base, so that loop is still there |
| `one-stalled-network` | A stall of about 2 s became waits of 5. It then missed 7,000 bases, doubled its links, and gave up slots. Send buffers ran out well within `delivery_timeout` |

## Under change

| Event | Cost |
|---|---|
| The load starts | A p99 of 1.2 to 1.8 s for a second, and normal after three. Differences are three to five times their usual size, under half of the messages are exact, and relays drop segments |
| A tenth of the agents restart | One second at 220 to 340 ms, against about 100 between batches |
| **Replacements take the fleet past 512 machines** | The grid gains a dimension. The p99 is 230 to 770 ms for six seconds, frames rise by four fifths meanwhile, and the agent's CPU stays about a sixth higher |
| A zone is off | The p99 between healthy workers reaches 384 ms, about three seconds after the loss. From 5 s on, 3,000 to 11,000 of their sends to each other are refused a second, perhaps all on one or two starved machines |
| It returns | 80,000 are refused in one second, and 41% of the messages are exact |

| Answers | Calm | Churn | 7,984 workers |
|---|---|---|---|
| Usable polls of `silent` | 100%, 87% | 97% | 93% |
| `freshest` behind, p99, ms | 170, 68 | 327 | 2,819 |
| The stalest row, s | 9.3 | 49 | 23 |
| The slowest snapshot, s | 1.6 | 5.3 | 7.6 |

The stalest row is probably a first answer about a row that nobody had asked for.

## An independent driver

This driver is not in the project. It recorded 918 million messages of 3,992 workers on the same machines, through two minutes of restarts, drains and power losses. **The brief's five promises held**, and no flag was missed.
Its p99 was 141 ms before the faults and 47 to 158 in their windows, with a p99.9 of 3 to 7 s. The clocks were known only to 3.7 ms, which voids those waits by its own rule, and its power losses keep unsynced writes. **The run fails its other limits.** Of the messages between healthy workers, 431 in a million were refused or failed, and 631 entries listed a healthy worker.
The worst machines were again those that had lost CPU.

## Beside other systems

On 65 such machines, which lost more CPU, with 520 workers and `--pattern peers`. One run each. Only Hearsay has TLS, knowledge and outcomes.

| | p50, ms | p99 | p99.9 | The machine's CPU a message, µs | Lost |
|---|---|---|---|---|---|
| Hearsay | 11.7 | 69 | 141 | 42 | 0 |
| ZeroMQ 4.3.4 | 33 | 477 | 2,145 | 82 | 0 |
| NATS 2.9 | 37 | 775 | 1,529 | 85 | 1,081 |

There, churn's worst 5 s had twice the calm p99, and nothing was refused. At four times the load Hearsay refused 116,158 sends, and its p99 was 9 s.

## On one host

The bug fixes cost nothing that shows. Among 1,000 scripted machines the agent takes 21.3, 27.8 and 25.4 µs a message at 0127566e, and 25.6, 24.8 and 22.6 at 3cb2bf44, in turn on a host that ran nothing else.
Two fifths of that is the kernel. It writes 1,350 bytes for each message of 236, of which 925 are relayed for others.

## Two trials on 65 real machines

Trained builds, in turn, for 10 s after 5 of warm-up. Each cell lists three runs. *Slices* bounds the work on messages in each turn, and has credit. *Rounds* serves workers once a slot, with fewer cold misses. No run had a violation. `measured/trials.txt` has each.

| Load | | 3cb2bf44 | Slices | Rounds |
|---|---|---|---|---|
| The job | p50, ms | 9.7, 11.1, 10.1 | | 9.7, 11.5, 11.1 |
| | p99 | 62, 48, 57 | | 44, 45, 54 |
| | Agent and workers, µs | 26.8, 27.1, 27.3 | | 25.4, 25.4, 25.5 |
| | The whole machine, µs | 44, 44, 45 | | 47, 46, 47 |
| Four times the job | Thousands refused | 189, 158, 447 | 62, 326, 337 | |
| 128 workers at 125 a second | p50, ms | 94, 69, 80 | 72, 110, 77 | 48, 51, 51 |
| | Thousands with no outcome at the last deadline | 799, 677, 479 | 156, 168, 0 | 472, 451, 33 |
| | Usable polls, % | 19, 80, 65 | 54, 52, 80 | 44, 97, 83 |

**Both help, and neither is the cure.** With 128 workers, no run had a p99 under 6.9 s, and starts took 11 to 36 s.

- **Slices bound only the work on messages.** In `measured/one-dense-machine`, a run with slices, one agent still sent only 10 to 20 frames a second on its ten or so links. After the load it spent 600 to 700 ms a second with almost no messages. Work that grows with its workers times the fleet's ids is the suspect. It was not profiled.
- At four times the load, the hot machines took in about 150,000 messages a second with a sixth of their CPU idle. That may be near their capacity.
- Rounds saved the workers an eighth, and the machine nothing. The controller probably spent it on frames.
