# Trials on real machines

Three earlier cures of overload worked on one host and failed on real machines. So each large step is tried on 65 two-core machines and a leader, in turn with 3cb2bf44, before more is built on it.

## The small cures, the trace and the standby

One host cannot answer these:

1. Do the trace's stages add up to the measured wait over real wires and clocks, and where does the typical wait go?
2. Do the small cures, and then slices, refuse fewer sends at four times the load, or cost anything at the job's?
3. Does an upgrade by standbys still show in the waits or the polls?
4. What do they do for 128 workers a machine?

The builds are untrained, and ran in turn with `--whole-job --warmup 5 --seconds 10`, on three seeds. *Cures* is abced6fc, which also has the trace, the standby and the new wake-ups of threads. *Slices* is that with a first form of the bounded turn. The round trip was 1.6 ms. No run had a violation or a failed message.
The limit, measured once, had a p50 of 7.4 ms and a p99 of 22. It imitates the frames of 499 machines, so it is no bound for 65, which beat it in several runs.

| Load | | 3cb2bf44 | Cures | Slices |
|---|---|---|---|---|
| The job | p50, ms | 7.6, 6.5, 6.1 | 7.7, 7.8, 6.5 | 10.6, 7.1, 7.3 |
| | p99 | 18.6, 16.8, 18.8 | 20.8, 32.5, 16.4 | 126, 24.9, 20.9 |
| | Taken by hosts from the mean machine, ms a second | 60, 47, 20 | 60, 105, 26 | 129, 62, 49 |
| | Agent, µs a message | 18.1, 16.8, 16.6 | 18.5, 17.9, 17.3 | 20.1, 17.4, 18.0 |
| | Workers | 12.0, 11.8, 11.7 | 12.4, 12.3, 12.2 | 12.9, 12.2, 12.4 |
| Four times the job | Thousands refused | 36, 82, 53 | 86, 0, 24 | **0, 0, 0** |
| | p99, s | 10.1, 9.2, 8.4 | 10.1, 4.7, 8.2 | 8.6, 5.3, 6.9 |
| An upgrade in ten batches, in 20 s | p99 of the worst 5 s, ms | 79, 55 | 37, 50 | |
| | Usable polls, % | 99.66, 99.61 | 99.90, 99.75 | |
| 128 workers at 125 a second | p99, s | 1.2, 0.7, 5.0 | | 0.35, 3.0, 7.6 |
| | The start, s | 21, 11, 17 | | 8, 14, 16 |

- **Slices refused nothing at four times the load, but the hot machines were still seconds behind.** They were offered more than they can take, so a longer run would have refused too.
- **At the job's load nothing was gained, and both new builds cost 2 to 11% more CPU.** Their runs also lost more CPU to the hosts, which may explain their waits, but the first round of the cures lost no more and was still 2 to 4% dearer.
- **Slices alone do nothing for dense machines.** The first pair looked like a threefold gain, and the next two reversed it.
- Standbys help, but the worst 5 s still have 2 to 3 times the calm p99. This build lacked the quicker relinking.

### Where the time goes

By the benchmark's own table, in ms. The job is the cures' third run, and the others are runs of slices.

| Stage | The job: typical | 90 to 99% | Four times: typical | Slowest 1% | Dense: typical | Slowest 1% |
|---|---|---|---|---|---|---|
| In the sender's buffer | 0.40 | 0.62 | 5.0 | 3,998 | 8.5 | 1,787 |
| For room or a window | 0 | 0 | 0.1 | 2,001 | 0 | 7 |
| For the first slot | 0.66 | 0.80 | 2.6 | 3 | 2.6 | 23 |
| On wires | 2.18 | 3.61 | 5.0 | 8 | 6.3 | 188 |
| Unread at relays | 0.59 | 1.21 | 11.4 | 24 | 20.1 | 96 |
| For relays' slots | 0.50 | 2.41 | 6.9 | 11 | 8.6 | 35 |
| For a resend or an earlier message | 0.09 | 0.29 | 1.9 | 1 | 0.5 | 1 |
| Among arrivals | 0.57 | 1.03 | 12.4 | 995 | 21.7 | 540 |
| Until the reader runs, and in its queue | 0.76 | 1.18 | 1.7 | 7 | 5.4 | 4 |
| **Their sum, against the measured wait** | 95% | 95% | 97% | 100% | 95% | 99% |
| The load's own lateness, besides | 0.50 | 0.72 | 1.9 | 3 | 3.2 | 9 |

At the job's load the slowest 1% summed to only 40 to 47%. That table took in the workers that the benchmark pauses.

| The job, by machines' own p99 | Fastest half | To 90% | To 99% | The last |
|---|---|---|---|---|
| That p99, at most | 14.6 | 17.5 | 21.7 | 26.1 |
| Computing, ms a second of 2,000 | 287 | 309 | 399 | 401 |
| Sending, waking and the tunnel | 481 | 493 | 582 | 459 |
| Waiting for the disk | 2 | 2 | 3 | 2 |
| Taken by the host | 9 | 37 | 31 | 307 |
| Idle | 927 | 902 | 763 | 680 |
| Workers that were ready, waiting for a core | 936 | 1,103 | 1,703 | 1,937 |

The last lost 15% of its CPU, and the one before it received 2.6 times the usual messages.

### What to follow

- **Wires are only 38% of the typical wait.** The rest is six waits of about half a millisecond each, one at every hand-over. No single stage is worth more than a tenth, which speaks for one rhythm for the whole machine.
- Relays' slots grow most in the tail: a message that misses one waits a whole cycle.
- **Workers queue for a core for a second in each second, on machines that are half idle.** The likely cause is that they are woken together.
- On dense and overloaded machines, half of the typical wait is input that lies unread, at relays and at the receiver. Agents wait for a core for 0.4 s in each second there.
- The sampler did not record the longest turn.

## The bounded turn as it landed

1. The new builds lost at the job's load, but always ran second and third, and on hosts that took more. Is that loss real? Six runs each, in every order.
2. With the quicker relinking, does an upgrade still show?

*The turn* is a1340f76. These were other machines, whose hosts took more. The builds are untrained. No run refused or failed a message, or had a violation.

| Load | | 3cb2bf44 | Cures | The turn |
|---|---|---|---|---|
| The job | p50, ms | 8.2, 8.4, 8.2, 7.6, 7.7, 8.7 | 7.5, 8.0, 7.9, 7.4, 8.2, 8.1 | 8.7, 8.6, 7.8, 8.2, 7.7, 8.4 |
| | p99 | 38, 43, 73, 62, 26, 36 | 27, 25, 88, 34, 57, 42 | 58, 76, 57, 35, 26, 53 |
| | Its median | 41 | 38 | 55 |
| | Agent, µs a message: median and range | 15.2; 14.9 to 15.4 | 15.1; 14.8 to 15.2 | 15.4; 15.3 to 15.6 |
| | Workers, likewise | 10.7; 10.6 to 10.9 | 10.9; 10.8 to 11.0 | 10.8; 10.8 to 10.9 |
| Three times the job | p99, ms | 76, 187, 41 | | 627, 38, 114 |
| An upgrade in ten batches, in 20 s | p99 of the worst 5 s, ms | 67, 66, 507 | | **47, 42, 47** |
| | Usable polls, % | 99.66, 99.75, 99.80 | | **100, 100, 100** |

- **Upgrades no longer show here.** Their worst 5 s are within the range of calm runs, and no poll was lost.
- **The turn's p99 cannot be told from the others'.** Its median is a third higher, but it beat 3cb2bf44 in three of six pairs, and each build varies threefold. Over both visits it lost six pairs of nine, so a small loss is not ruled out.
- **It costs the agent about 2%, and workers about 1%.** The cures and the trace cost the agent nothing that shows, so the first visit's 2 to 6% was mostly its hosts.
- Neither visit says anything of 500 machines, where the starved ones make the tail.

## The trace on 499 machines

The tail is made by the few machines that lose CPU or are hot, and 65 machines have too few of those. Before credit and rounds are built on the bounded turn:

1. In which stages do the typical message and the slowest 1% wait, with three hops?
2. Do bounded turns alone end the refusals and the receivers that are seconds behind?
3. What is refused when a zone returns, and where?

*The turn* is 65840bdf: slices for messages, with no credit. The builds are untrained, the round trip was 1.9 ms, and hosts took 0.2 core from the median machine and over 0.85 from a tenth, far more than in [the first table](where-the-time-goes.md). The rows are in the order of their runs. None had a violation.

| Waits, ms | p50 | p99 | p99.9 | Refused | No outcome by the end | Bases missed | Usable polls, % |
|---|---|---|---|---|---|---|---|
| The turn, calm | 25.8 | 512 | 11,729 | 31,341 | 0 | 373 | 100 |
| 3cb2bf44, calm | 23.8 | 323 | Infinite | 216,930 | 60 | 114,213 | 92 |
| The floor | 14.0 | 100 | 220 | | | | |
| The limit | 8.5 | 51 | 120 | | | | |
| The turn, calm | 24.0 | 851 | 11,329 | 46,962 | 0 | 11 | 99 |
| The turn, at twice the load | 59.5 | Infinite | Infinite | 3,595,607 | **625,888** | 3,929 | 100 |
| The turn, a zone off for 9 s | 30.3 | 15,697 | Infinite | 545,359 | **29,592** | 5,025 | 99 |

**Slices alone were worse at the p99, and under overload left backlogs that had not drained when the run ended.** Those were first read as failed messages, but no agent reported one. They did end the missed bases and most of the calm refusals, and kept every machine heard. 3cb2bf44 did not run the last two cases here; on better hosts it had left none without an outcome.

| Stage, in the second calm run | Typical | 90 to 99% | Slowest 1% |
|---|---|---|---|
| In the sender's buffer | 1.6 | 25.1 | 242 |
| For room or a window | 0 | 0.1 | 1 |
| For the first slot | 2.6 | 9.6 | 11 |
| On wires | 6.1 | 14.9 | 16 |
| Unread at relays | 2.5 | 7.1 | 4 |
| For relays' slots | 5.7 | 9.5 | 6 |
| For a resend or an earlier message | 0.2 | 1.9 | 2 |
| Among arrivals | 2.2 | 42.9 | 2,566 |
| Until the reader runs, and in its queue | 1.2 | 3.3 | 3 |
| Their sum, against the measured wait | 95% | 95% | 111% |

- **The p99 is made by about 45 machines whose hosts take half of each core.** An agent has one thread, so it then gets under half a core, and runs or waits to run for 950 ms of each second. What matters is the cost of an agent that is already behind.
- The last machine spent 350 to 400 ms a second with no messages at all. It accepted 20,000 to 30,000 a second of the 42,000 offered while its workers sent 14,000, and 60,000 to 75,000 once they had stopped. So a send cost it about 18 µs, and an arrival 6.
- Machines between the 90th and 99th percentile dropped 278 segments a second each, where 3cb2bf44 dropped none, and had nine times its waits of over 250 ms. The backlog is too small for 498 sources' least allowance. A slice that a host's pause ends with no work done is a second suspect.
- The load's first seconds cost up to 12 MB of differences a second, and build a backlog that such a machine never works off.

The visit cost 195 core-hours, half of them while the machines started.

## Rounds, on 65 machines

1. Do rounds and lazy route searches save the whole machine CPU, or shorten the wait, on the grid of 65 and on one shaped like that of 499?
2. Which of their variants wins, at the job's load and on dense machines?

A second visit asks the same of rounds that begin only when CPU is short, of credit under overload, and of shares for the services on dense machines.

[Rounds](rounds.md), [credit](credit.md) and [the services' shares](shares-for-services.md) have their results. Rounds on every machine lost, and only those for a machine that is short of CPU were kept. The two visits cost 38 core-hours.

## The job at full size

With credit, the urgent lane, rounds and the services' shares in one build, on as many of 1,000 machines as can be had:

1. Which rows of [the targets](targets.md) does it meet, in turn with 3cb2bf44 and the bare forwarder?
2. Where does the time go now, and why are the last ones last?
3. What breaks at twice the load, and when a zone returns?

[The table](where-the-time-goes-with-credit.md) has the answers.

## Starved machines' profiles, on 499 machines

Trained builds of b8012b47 and 3cb2bf44. One host cannot show any of these:

1. Which functions take the time of an agent whose host steals half of its cores, and of one with almost no messages?
2. Are 7,984 workers worse than at 3cb2bf44, or only short of memory?
3. In which stages do healthy pairs' messages wait when a zone returns, and under churn?

And on 65 machines of 128 workers: which functions take a dense agent's and its workers' time?

## Rivals, and the recorded run, on 65 machines

1. What do another cipher library, fewer wake-ups, second chances for slots and two rules for shunning relays gain alone?
2. Does a zone's return still refuse sends, and does passing the grid's limit still show?
3. Does the recorded run keep every rule through real power losses and cuts? It should pass here before it is tried on 500.

## The job at full size, with the zone and the grid

Trained builds, in turn with 3cb2bf44 and the bare forwarder:

1. Which rows of [the targets](targets.md) are met now, calm, under churn, with a zone lost and with 7,984 workers?
2. Where does it break: at 1.5 and 2 times the load, with 60% of the machines lost, and with a zone restarted at once?
3. Is `ResumptionPace` still worth anything?

[The table](where-the-time-goes-trained.md) has the answers to the last three sections, and [the recorded runs](recorded-runs.md) have their own page. The four visits cost 680 core-hours.

## Dense machines again

Do cheaper canvasses and reviews of sets bring 65 machines of 128 workers within a p99 of 500 ms, and a start within 10 s?

[In two runs of three](where-the-time-goes-trained.md#dense-machines). The visit cost 12 core-hours.

## The release

Trained builds of the candidate for 0.5.0, after a rehearsal of the scripts on seven machines. On as many of 1,000 as can be had:

1. Which rows of [the targets](targets.md) does it meet, in turn with 3cb2bf44 and the bare forwarder: calm, under churn, with a zone lost, and at rising loads?
2. Does the default memory now serve 7,984 workers?
3. Does the recorded run keep every rule? If not, does it without ticks, which the job does not have?

On 66 machines:

4. How does it compare with ZeroMQ and NATS, at the job's load and at an eighth of it?
5. Do dense machines meet their row in every run?
6. Does a large log survive a real power loss, and how fast is it read elsewhere?

[The table](where-the-time-goes-at-the-release.md) and [the recorded runs](recorded-runs.md) have the answers. The three visits cost 590 core-hours.
