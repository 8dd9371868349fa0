# 500 agents on one host

## The problem

`hearsay bench --workers 4000 --machines 500 --rate 50 --pattern peers --queries` on 32 cores had a p99 of 3 to 22 s, where `d4d7cd7` had 2.0 s in one run. It also counted 0 to 2 false flags and 0 to 3 missed ones.
Agents run at nice -10 and fill the cores, so any other process gets about a two-hundredth of one. All builds here are untrained.

## The long waits were the benchmark's

In the slow runs the p99 fell by exactly a second each second, so messages were waiting for one moment: the end of the load. Workers had recorded holds of up to 20 s, in which they were hardly ever queued for a core.

Thousands of workers are held up in the first second, and each then wrote a note to say so. `d4d7cd7`'s workers write no such note. All notes went to one file, and each turn at its lock cost a wait for a core.
The benchmark's main process stood in that queue too, even at nice -20. Each process now fills pages of its own.

| Notes | p99 of each run, s |
|---|---|
| In one file | 1.0, 1.1, 1.1, 1.2, 1.3, 1.3, 1.6, 4.6 with longer slots, 6.4, 8.8 with a forced slowdown, 14.4, 18.0, and one whose workers were still blocked when it closed them, which lost 475,116 messages |
| In each process's pages | 1.0, 1.0, 1.0, 1.0, 1.1, 1.4, 1.4, 1.6, 2.7, 2.9 |
| `d4d7cd7` | 0.6, 1.0, 1.0, 1.1, 1.1, 1.2, 1.4, 2.2, 2.3, 3.7 |

The slowest runs of each row were among the first three on a fresh virtual machine, and only such runs had the long queue. So only three runs of the second row had the chance to show it. Pausing all 1,200 workers of a smaller fleet at once did not bring it on.
A single worker was still held up for 10 to 12 s in two runs, one of them with slowed clocks. We have not found why.

## The median is still worse

It is 0.24 to 0.72 s, against 0.10 to 0.21, and 0.47 while the hypervisor took four cores. An agent takes the same 120 µs a message in both, and is at its greatest slowdown throughout. Two things differ, and neither was measured alone.
Here 30 to 57% of messages are exact, against 6 to 10%. And the faults now come on time: `d4d7cd7`'s benchmark gets to them 6 to 10 s late, and all at once.

These trials still had the one file. Each is one run unless it lists more. The steady p99 is that of the last three seconds.

| | p50, ms | p99 | Steady p99 | Agent, µs |
|---|---|---|---|---|
| As it was, twice | 295, 191 | 1,620, 1,088 | 590, 370 | 138, 132 |
| Agents at the workers' priority, twice | 1,457, 794 | 6,022, 2,863 | 2,600, 1,700 | 105, 115 |
| The greatest slowdown from the start, and a cycle of 67 ms in place of 33 | 151 | 850 | 250 | 124 |
| And claims for all machines every 2 s, in place of 0.5 | 167 | 941 | 300 | 123 |
| And no feed taken again in full | 183 | 831 | 290 | 123 |
| And no exact messages | 139 | 586 | 340 | 123 |

The longer cycle did not hold up. In three later pairs its p50 was 473, 282 and 404 against 564, 244 and 377, and its p99 1,218, 959 and 1,137 against 1,614, 996 and 1,426.
For 16 agents on one core a cycle of 48 ms raised the p99 from 101 and 91 ms to 110 and 116. None of these was kept.

**We had blamed the fixed cost of an idle agent.** A profile of the measured window, on six cores with clocks slowed five times, has no function of ours above 4% of an agent. The kernel is 28%, holders' tables 10% and reading bulletins 12%.
Much of the last was cache misses, one after another. With those overlapped, and ids found without a search, it is 7.6%. The waits show no gain from that.

## The flags were the scorer's

| Counted | What the record showed | Now |
|---|---|---|
| `crashed`, over a second after the successor was spawned | Successors take 0.3 to 7.9 s to open. Five such flags were as of 0.5 to 2.9 s before `open` returned | A flag is judged as of its report, with its cause and incarnation |
| A fault that was never listed | The main process took up to 10 s over its meters, and then began and ended all faults together | It runs ahead of the agents where it may. A fault is missed if any reliable answer leaves it out |
| `stalled` at the first question, 51 times in one run | Those that we read had no recorded hold. Three workers that we stopped across the start gave three such flags, since they made up their sends before they first waited | That hold is recorded, and the same stop gives none |

Three runs with workers queued at the one file counted 4, 49 and 334 false flags. The first two were not examined. In the last, the six that we read were `stalled`, and were either at the first question or of workers whose last note was of a hold. A hold that outlasts the run is now recorded too.

The old scorer looked only at the first answer of a run of them, and took any later listing for a hit. So it passed a worker that stayed blamed after its return, a wrong cause, and an answer that dropped a dead worker. Each of those now counts.
One thing no longer does: a blame that was true when its agent reported it, and arrived over a second after the worker's return.

## Starved agents and `silent`

Thirty-two agents shared one core for 15 s while 64 workers sent, and eight of those asked about state and life ten times a second. An entry about state was untrue if a message of that worker had been read in the 0.9 s before its report.

| Agents | Reliable answers of 1,040 | `machine_unheard` in those | State unheard | Untrue | Blamed for life |
|---|---|---|---|---|---|
| Stopped for 80 ms in 100, twice | 390, 402 | 5,372, 4,292 | 12,012, 11,308 | 0 | 0 |
| Stopped for 0.9 s in 1.1 | 0 | 0 | 1,798 | 0 | 0 |
| Each stopped for up to 1.4 s at random, twice | 20, 28 | 364, 472 | 360, 244 | 0 | 0 |
| Beside a busy loop at nice -20, twice | 0, 0 | 0, 0 | 3,552, 4,244 | 0 | 0 |

Reliable answers there do list workers whose messages have just been read: as `machine_unheard`, or on a report from before those messages came.
