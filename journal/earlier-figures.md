# Figures of 0.3.0, and of the builds before 3cb2bf44

The manual gave these until [newer runs](where-the-time-goes.md) replaced them. Their hosts were calmer: the same job's p99 was a quarter of what it is on shared ones, so figures of two visits cannot be compared.
A figure in bold missed the target of its time.

## 8,000 workers

The whole job on 125 virtual machines of two cores, each with 64 workers at 250 messages a second and an `agent_memory` of 2 GiB. Builds are untrained. Hosts differ up to twofold in speed, and their traffic is tunnelled.
[The journal](stand-in.md) has each run.

| | Runs | p99, ms | In the worst 5 s | Worst receiver's | Agent, µs | Exact | Failed | Usable `silent` |
|---|---|---|---|---|---|---|---|---|
| Calm | 3 | 47 to 143 | | 218 to **3,909** | **27 to 28** | 99.2% or more | 0 | 100% |
| `--churn`, within 40 s | 2 | 671, 762 | **1,913, 5,352** | **11 s or more** | 35 | 89%, 94% | 0, **8,388** | **85%, 84%** |
| A zone is off for 10 s | 1 | 358 | **707** | **6,845** | 33 | 84% | 0 | 100% |
| Calm, where hosts withhold up to one core | 4 | **242 to infinite** | | 6.6 s or more | **31 to 33** | **94 to 98%** | 0 to **384,272** | **66** to 100% |
| `--churn` there | 1 | 3,413 | **Infinite** | Infinite | 39 | 74% | **125,749** | **90%** |

## The whole job

4,000 workers on 500 virtual machines of two AMD EPYC cores, dealt to three zones, with a round trip of 2 to 3 ms. Each worker sends 2,000 messages
and publishes 4 KiB a second, while a coordinator and a dashboard ask. A few machines lose a quarter or more of their CPU to their hosts.
Each run is of `make build`, with 6 s of warm-up and 10 to 22 s measured. Ranges are over three runs
with different seeds, and other figures are from one. No run had a violation. [The journal](real-machines.md#the-whole-job-on-500-machines) has each run.

```sh
hearsay bench --fleet FILE --host-index I --whole-job
```

| Calm | Must | Goal | Measured | |
|---|---|---|---|---|
| p99 wait, against 20.5 ms for messages alone in one zone | 1.2 times | 1.1 | 23.5, 23.9, 26.7 ms: 1.15 to 1.30 | **Missed** in one run |
| p50 wait, against the floor's 8.5 ms | 1.2 times | 0.8 | 10.8 to 11.2 ms: 1.3 | **Missed** |
| p99 with a `tick` a second from each worker | 2 times | 1.2 | 26 and 31 ms: 1.1 and 1.3 | Must met |
| Highest load with a p99 of 100 ms | 1.5 times | 3 | 25 ms at 1.5 times; 3 s and refusals at 3 | Must met |
| The agent's CPU a message | 19 µs | 12 | 16.0 to 17.0 | Must met |
| Knowledge bytes a message and hop | 150 | 75 | 52 to 53; 152 with ticks | Goal met without ticks |
| Exact messages | 99% | 99.9% | 100.0%, with `event_resolution` at 400 ms by then | Goal met |
| Slowest message between machines that keep their CPU | 500 ms | 150 | 124 to 165 ms | Must met, but see below |
| Memory of a worker, and of an agent | 32, 256 MiB | 16, 128 | 16 to 17, and 108 to 130 | Must met |
| `freshest` behind the best holder, p99 | 75 ms | 25 | 19 to 32; 222 at 1.5 times the load | Must met at the usual load |
| `freshest` names a dead worker's last reader, after | 500 ms | 200 | 137 to 149 | Goal met |
| The stalest row | 1 s | 300 ms | 0.56 to 0.69 s | Must met |
| A whole snapshot, at worst | 1 s | 300 ms | 137 to 271 ms | Goal met |
| `silent` lists all that are silent for | 1 s | 500 ms | 1 s, with no false flag | Must met |
| `fetch` and `wait_for_copies`, p99 | | | 38 to 41 ms, and 49 to 61 | |

The **floor** is the same load on the same machines, forwarded by a program that does nothing else.

When every worker starts at full load at once, the first two seconds have a p99 of up to 1.7 s. In one of the two runs with ticks, messages to one machine
waited up to 12 s, and a snapshot 2.3 s.

### Faults

Between healthy workers, while machines lose power for 6 s. None of their messages failed or was refused, none of them was flagged, and every poll of `silent` was usable.

| Machines lost | p99 before, ms | During | Worst second during | Worst second after | Back to normal, s | Exact | Stalest row, s |
|---|---|---|---|---|---|---|---|
| 4%, at 1.4 times the load | 27 | 26 | 34 | 88 | 2.3 | 100.0% | 0.8 |
| A scattered fifth | 25 | 34 | 75 | **379** | 4.0 | 99.9% | **17.5** |
| A third | 24 | 31 | 71 | **634** | 4.0 | 99.1% | **17.4** |
| Must | | 2 times | 300 | 300 | 4 | 80% | 1 |

In the last two runs `freshest` was 151 and 254 ms behind, and one and six fetches failed. Cuts have not been timed at this size.
These 500 machines ran a build without [the savings at a return](knowledge-at-a-return.md). The next two sections have them. Only the three runs marked below also have [gathering](gathering.md), and the shared pace of resuming sessions.

### On 125 machines of 32 workers

The same job at 500 messages a second from each worker, with `agent_memory` at 1 GiB. Calm, the p99 is 47 to 58 ms in four runs, and the slowest message 185 to 327 ms. With ticks they are 83 and 436.
On other hosts, the marked build's one calm run had a p99 of 90 ms, 27 µs a message, and a slowest message of **625 ms** between steady machines.
No message between healthy workers failed or was refused, no running worker was blamed, and every poll was usable.

| For 6 s | p99 before, ms | Worst second during | Worst second after | Back to normal, s | Exact | Stalest row, s | `freshest` behind, ms |
|---|---|---|---|---|---|---|---|
| A third loses power (marked) | 60 | 161 | **307** | 4.0 | 94% | 0.9 | 74 |
| The same (marked) | 62 | 185 | 211 | 3.2 | 95% | **1.4** | 52 |
| The same (marked) | 88 | 123 | 250 | 3.6 | 93% | **1.4** | 59 |
| A scattered fifth is cut off one way | 69 | 215 | **449** | **4.5** | 96% | **1.1** | **277** |

In the marked runs, the last readers of workers that lost power were named for good after up to 0.4, **3.1** and **1.1** s, against a target of 0.5.
[Changes for those and for stale rows](knowledge-at-a-return.md#late-last-readers) have since been measured only in the simulator, where both targets are still missed on starved machines.

### On 1,000 one-core machines

4,000 workers in three zones, one run each. The calm runs start at a quarter of the load for 4 s, and measure 10 and 8 s.

| | p50, ms | p99 | Slowest | Agent, µs | Knowledge bytes a hop | Exact | `freshest` behind, ms | Stalest row, s |
|---|---|---|---|---|---|---|---|---|
| Calm. The p99 must be 100, and the goal is 40 | 33 | 72 | 453 | 25 | 103 | 100.0% | 90 | 0.6 |
| 8 workers each | 1,536 | Refused | | 22 | 94 | 31% | 1,309 | 15.6 |

With 8 workers each the machines are overloaded: they took 15 of 16 million messages a second and refused the rest. None failed, and none was lost in silence.

| For 6 s | p99 before, ms | Worst second during | Worst second after | Back to normal, s | Exact | Stalest row, s |
|---|---|---|---|---|---|---|
| A third loses power | 112 | 351 | 547 | 6.4 | 89% | 1.7 |
| A scattered fifth is cut off one way | 68 | 796 | 599 | Not within 9 | 94% | 2.4 |

In both, no message between healthy workers failed or was refused, no running worker was blamed, and every poll was usable.

### Recorded faults

Clients recorded their calls with `hearsay-chaos host`, and `hearsay-check` judged them. Rules for a sound fleet apply from 5 s after the last heal.

| Machines | Workers | Messages | Faults | Result |
|---|---|---|---|---|
| 125 of two cores | 1,000 | 122 million | Kills of workers and agents, an emptied disk, a pause, a one-way cut, a split, and a power loss of every machine | Every rule held |
| 64 of one core | 320 | 50 million | The same, with two emptied disks, and the power loss for a third | Every rule held |
| 30 of one core | 150 | 26 million | As on 125, with two emptied disks, and a power loss of a third too | Every rule held |
| 20 of one core | 100 | 9 million | As on 125 | Every rule held |
| 1,000 of one core | 4,000 | 581 million | As on 64 | **Two rules failed** |

Each power loss dropped unsynced writes, and every worker resumed its saved state. On 1,000 machines no message was repeated, reordered or lost in silence, and no answer overstated.
But `healthy_channels_move` failed 8,724 of 17,323 checks on a sample of the channels. Messages to 194 receivers waited over a second, and up to 52 s, and had not caught up 27 s after the last heal.
Some were still under way when their senders closed, and so ended as `unknown`, which failed `calm_means_delivered` 59 times. In all, 5.6 million sends were refused, and 49% of messages were exact.
The recording clients also call `tick` twice a second and write journals, so this load is heavier than the benchmark's. That build lacked gathering, which mends [the likely cause](gathering.md) on a smaller fleet.
The run has not been repeated on 1,000 machines. On 500, [a build that leads to 0.5.0 fails two rules](thousand-machines.md#the-recorded-run-fails-two-rules). With the same rules and kinds of fault, on one shared host and four of its cores, every rule held for 9 machines (6.7 million messages) and for 18 (4.8 million, at `--rate 700`).
The busiest receiver's machine had one core to itself. There a power loss keeps unsynced writes.

```sh
MACHINES=9 tests/chaos/one-host build /var/tmp/run
```

## By fleet size

![Wait, CPU, bytes and memory from 16 to 1,000 machines](fleet-size.svg)

Each dot is one calm run of the whole job. [The figures for 500](#the-whole-job) are not drawn. Up to 256 workers every send is an event, so differences are larger.

At 1,000 machines, each one's bulletins were 1 MB a second, half as much as its own payloads, and most segments carried one message.

## Beside ZeroMQ and NATS

512 workers on 64 two-core machines, with `--pattern peers`, in turn, for 6 s after 3 s of warm-up. The other two have no encryption, knowledge or outcomes. Each cell is the p50 and p99 in ms of one run.

| Rate of each worker | Hearsay | ZeroMQ 4.3.4 | NATS 2.9 |
|---|---|---|---|
| 250 | 4.7, 13.5 | 1.2, 8.6 | 1.3, 10.7 |
| 500 | 7.1, 14.6 | 3.3, 61 | 3.3, 60 |
| 1,000 | | 17, 193 | 15, 94 |
| 2,000 | 7.5, 15.2; 7.8, 16.2 | 40, 3,649; 34, 2,522 | 34, 510; 36, 461 |
| 8,000 | 8.1, 20.4 | | |

At the reference rate Hearsay's p99 is a thirtieth of the better one's, against a target of a half. Within 100 ms it carries at least 8,000 a second, and NATS between 1,000 and 2,000, against a target of twice.
At 250 a second **both are faster**, and at 500 their medians are. NATS lost up to 12,880 messages in a run. Packets are unusually dear on these machines, which favours Hearsay's batching.

## 0.4.0 beside 0.3.0

The two ran in turn, and no message failed or was refused. [The journal](cost-of-the-fixes.md) has the commits, and three more runs.

```sh
hearsay bench --workers 128 --machines 16 --whole-job
hearsay bench --test stream --payload 200000 --seconds 3
hearsay bench --workers 4000 --machines 32 --agent-memory 2GiB --rate 10 --pattern peers --queries
```

| | 0.3.0 | 0.4.0 |
|---|---|---|
| The whole job: p99, ms | 2.1, 1.2, 2.0 | 1.5, 1.3, 1.4 |
| Its CPU a message, µs | 77, 76, 76 | 75, 78, 78 |
| Its `wait_for_copies`, p99, ms | 4.6, 3.9, 5.0 | 4.0, 3.5, 3.3 |
| 200 KB messages, GB a second | 1.06, 1.09, 1.05 | 1.15, 1.20, 1.00 |
| 4,000 workers: `freshest_all`, ms | 2.5, 2.8, 2.6 | **2.8, 3.0, 3.1** |
| Their p50, ms | 2.2, 1.4, 1.5 | **2.4, 2.4, 2.0** |
| Their p99, ms | 24, 7.9, 8.2 | **19, 18, 15** |

The medians in bold are worse: by 15%, by half and by twice.

## On one host

The manual gave these until commit b8012b47, whose `interface-times.md` also has every call of 0.3.0 through every interface.

### Beside ZeroMQ 4.3.4

The two ran in turn, for 10, 4 and 3 s at the three rates, after 1 s of warm-up. ZeroMQ has no encryption, knowledge or outcomes.

```sh
build/bin/hearsay-compare run --system zeromq --workers 32 --rate 2000 --pattern uniform --payload 128 --brief
```

| Rate of each of 32 workers | | p50, ms | p99, ms | CPU a message with the load's own, µs |
|---|---|---|---|---|
| 100 | Hearsay | 0.26, 0.20, 0.23 | 0.53, 0.42, 0.49 | 208, 162, 188 |
| | ZeroMQ | 0.25, 0.23, 0.23 | 0.40, 0.37, 0.38 | 171, 158, 161 |
| 500 | Hearsay | 0.24, 0.24, 0.25 | 0.53, 0.54, 0.53 | 127, 126, 131 |
| | ZeroMQ | 0.23, 0.24, 0.23 | 0.43, 0.44, 0.44 | 140, 141, 140 |
| 2,000 | Hearsay | 0.35, 0.35, 0.37 | 0.62, 0.62, 0.69 | 72, 73, 76 |
| | ZeroMQ | 0.27, 0.28, 0.30 | 0.54, 0.55, 0.67 | 122, 126, 133 |

The target is a p50 and p99 within 1.25 times ZeroMQ's. At 100 a second the p99 **misses** it in five of seven runs: 1.32, 1.13 and 1.27 times here, and 1.28, 1.14, 1.27 and 1.29 in four more.
At 500 it is 1.22 to 1.23. At 2,000 the p99 is 1.03 to 1.15, and the p50 is **missed** in one run (1.29, 1.25, 1.23). The target of three quarters of its CPU at 2,000 is met.
[The journal](wake-ups.md#what-the-slowest-messages-wait-for) says what is left.

With 128 workers on 16 agents, `hearsay-compare --systems hearsay,zeromq --parts load,rate` also finds the highest rate with a p99 of 10 ms, to within 19%.

| 128 workers | p99 at 100 a second, ms | At 2,000 | Highest rate of each worker |
|---|---|---|---|
| Hearsay | 0.89, 0.82, 0.80 | 1.9, 1.9, 1.2 | 26,908, 32,000, 32,000 |
| ZeroMQ | 0.40, 0.44, 0.41 | 2.1, 1.7, 1.2 | 3,363 in all three |

So Hearsay carries 8 to 9.5 times as much, but at 100 a second its p99 is twice ZeroMQ's, which is **missed**. At 2,000 its p99 rose to 2.7 ms when the hypervisor took 2.3 cores. Beside 16 busy loops it is 9 to 14 ms.

### Streams and round trips

`hearsay bench --test stream` and `--test pingpong`, for 1 s each.

| | Runs |
|---|---|
| 128 bytes, million a second, ten runs | 4.0 to 7.5, with a median of 5.8 |
| The same within one machine, where the target of 12 is **missed** | 8.5, 8.2, 7.3 |
| 200 KB, GB a second | 0.98, 1.15, 1.03 |
| Round trip p50, µs, six runs | 32 to 34 |
| Round trip p99, µs, six runs | 73 to 87 |

For large payloads the target is ZeroMQ's rate, about 3 GB a second on such a host, and it is **missed**. One core's cipher is a limit, and a payload changes cores three times.
[More threads did not help](large-payloads.md#more-cores).

### While most machines are off

This is of a build that led to 0.5.0. `ninja -C build outage_polls && build/bin/outage_polls MACHINES SEED` runs real agents of eight workers, each sending ten messages a second, and polls every 10 ms. Three machines in five are stopped for 30 s, and then boot over 5 s.
An answer is usable if it is `reliable_in_view`, agrees with what the workers record, and calls no machine unheard whose workers have been open for a second. None was wrong. The host had 32 cores, and a load of 45 to 93 with other work.

| Usable polls | 50 machines, 3 runs | 100 machines, 1 run |
|---|---|---|
| `silent`, throughout | 100% | 100% |
| `freshest`: the first 5 s | 93.3% to 97.2% | 93.3% |
| The next 25 s, in which none is `reliable` | 100% | 100% |
| From the first boot until 10 s after the last | 99.6% to 100% | 99.05% |
| All 45 s | 99.1% to 99.7% | 98.95% |
| The 10 s before, just after the fleet's start | 100% | 88% |

### Beside a backlog

`hearsay bench --test backlog --messages N`, one run each. The larger has `--payload 16`, so that it fits the default `spill_quota`. Every message was read, and none failed.

| Unread messages in one queue | 10 million of 256 bytes | 100 million of 16 bytes |
|---|---|---|
| Million a second filled, and drained | 0.88, 3.5 | 3.1, 7.2 |
| Peak MiB of an agent, and of a worker | 32, 14 | 31, 14 |
| Others' p99 before, while it fills, and while it drains, ms | 0.45, 0.54, 0.99 | 0.45, 0.70, 1.3 |

The target of 100 million within the memory bounds is met. That the others wait at most 20% longer is **missed**.

### 4,000 workers on 500 agents

`hearsay bench --workers 4000 --machines 500 --rate 50 --pattern peers --queries`, with 2 s of warm-up and 10 s measured. The agents alone fill the 32 cores. No message failed.
These builds are untrained, and ran in turn with the release before them. The first pair ran on a fresh virtual machine.

| Run | `false_flags` | `unheard_flags` | `missed_flags` | Usable polls | p50, s | p99, s | The earlier release's `false_flags`, p50 and p99 |
|---|---|---|---|---|---|---|---|
| First | 0 | 0 | 0 | 0% | 0.59 | 2.7 | 3,883, 0.14, 2.2 |
| Second | 0 | 4,706 | 0 | 90% | 0.33 | 1.1 | 3,327, 0.11, 1.0 |
| Third | 0 | 5,734 | 0 | 95% | 0.25 | 1.0 | 1,883, 0.10, 0.6 |

The target of no false flag is met, and every fault was listed. The p99 is 1.1 to 1.7 times the earlier release's, and the p50 is **worse**, by 2.5 to 4.3 times. Here 37 to 52% of messages are exact, against under 10%.
The asker's own agent is starved too, so in some runs no poll is usable. [The journal](one-swamped-host.md) has the earlier runs, and what was tried.

## Sizes of differences

Mean bytes at 4,000 workers, in a model of the traffic that feeds the real coder
(`build/bin/difference_sizes`, one seed). Each worker sends 2,000 messages a second, which take 6 ms
on average. A stream carries 32 a second, from the 8 workers of one machine.

| `event_resolution` | Clocks within 1 ms | Within 20 ms | Within 1 ms, 10% of workers quiet |
|---|---|---|---|
| 100 ms | 78 | 129 | 78 |
| 50 ms | 159 | 264 | 156 |
| 20 ms | 793 | 888 | 989 |
| 10 ms | 1,225 | 1,228 | 1,475 |
| 0 | 3,965 | 3,965 | 4,137 |

News spreads more slowly in a quieter fleet. At 100 ms, with workers that send 500, 250 and 100
messages a second and streams of 16, a difference is 160, 272 and 804 bytes.

An absolute row is 13,600 bytes, or 18,300 at resolution 0. A reference takes 160 bytes a block, or
10.1 KB at 4,000 workers, plus the highs, which all of an agent's rows share. An agent plans for one each
way for each machine, and needs hardly any while rows are near the base.
