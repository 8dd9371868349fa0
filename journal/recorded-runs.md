# The recorded run on real machines

`hearsay-chaos host` ran on two-core machines with eight recorders each, at 2,000 messages a second and its default of one tick in 1,000 sends. [The script](measured/recorded-host.sh), tidied since, is one machine's part. Each machine killed a worker or its agent every 40 s on average.
Two machines lost their disks, one was paused for 7 s, a third of them was cut off, and that third was then off for 7 s. The last 27 s were judged as sound, and the last 8 as calm. **Only the run on seven passed.**

| Machines | Build | Million sent | Rules broken |
|---|---|---|---|
| 66 | ebbddf3a, untrained | 117 | `healthy_channels_move`, 1,701 times, all at one machine. It had lost 1.2 cores a minute before, but that run did not sample CPU |
| 66, again to sample it | The same | 118 | The same rule, 17 times, all in one second at the machine that lost most: 1.4 cores then |
| 500 | d27613da, a trained agent | 858 | Five, below |
| 500 | 08c64f8c, a trained agent | 952 | Six, [further below](#on-500-again-with-ticks-and-without) |
| 500, with no ticks | The same | 948 | The same six |
| 66 | The same | 132 | `healthy_channels_move`, 57 times of 6,373. The five examples that were kept are holds of 1.1 to 1.2 s, at one machine that had lost 1.3 cores. No send was refused |
| 7, to rehearse | 194552ac, untrained | 14 | None |

The power losses dropped unsynced writes, and the cut was made one way and then both. Only in the first run on 500 were the third's processes merely killed, with one cut.

## On 500

No message was repeated, reordered or lost in silence, and no fetch was wrong. The digests were cut to 100 KiB, which left out every answer about holders and rows, so those rules were not checked.

| Rule | Failed | Where |
|---|---|---|
| `healthy_channels_move` | 65,764 of 100,040 | The examples that were kept involve about 60 machines. Most of those had lost a core at the time, but not all: one had lost under 0.2 |
| `calm_means_delivered` | 3,081 of 863,119 | Mostly six machines that were still behind when the load ended |
| `saving_goes_on` | 44 of 3,999 | Those six, and one worker of a seventh |
| `saved_state_is_resumed` | 1 of 4,000 | One of those six gave no sure answer |
| `memory_bound` | 967 of 390,945 | Recorders on many machines reached 33.3 MiB, against 32 |

**The excess was the recorder's own.** The rule counted the whole process, and a recorder now and then calls `freshest_all`, whose answer takes 3.4 MiB among 4,000 workers. Its list of members takes 0.6 more.
Recorders ran on one host among 4,000 scripted ids, with large messages and a stopping agent. The most that each kind of mapping had resident, in any of three runs, was:

| View | Mailbox | Heap | Code | Desks, names and journal | Together | Less the two answers |
|---|---|---|---|---|---|---|
| 12.0 MiB | 8.2 | 7.2 | 5.7 | 1.9 | 35.0 | 31.0 |

No single run there passed 29.8 MiB, since none filled both its view and its mailbox. The last column still has the recorder's code, journal and other tables.

The rule now allows for those two answers alone. An allowance for memory that is held only now and then would hide as much of the library's, so a recorder holds both from its start, and gives one's pages back just before it asks again.
A leak that was planted in recorders of 18.2 MiB passed at 17,000 KiB and failed at 19,000, where the first report was of one page too many.

**This load is heavier than the job.** Two ticks a second from each of 4,000 workers left 12% of the messages exact, where 66 machines had 99%. Over the whole run, faults included, 26 million sends were refused.
The guess was that the ticks were to blame. The next two runs show that it was wrong.

## On 500 again, with ticks and without

Both ran on the same machines, four minutes apart, with one plan of faults. The second had `--tick-one-in 0` as a diagnosis, since the job has no ticks.
Digests of 340 KiB kept answers about holders and rows, and one channel in 64. Each machine's CPU was sampled every second.

| Seconds from the first run's start | Fault |
|---|---|
| 14 and 22 | Two of the five witnesses lose power and their disks |
| 28 to 35 | A third witness is paused |
| 40 to 47, then 58 to 66 | 166 machines are cut off one way, then both ways. Each change took up to 8 s to be in force |
| 78 | Those lose power, and boot at 86 to 89 |
| 104 | The kills end. The run is sound from 109, and calm from 128 |
| 136 | The load ends. Workers call `close` at 140, and give it 2 s |

**No stamp, age, outcome or fetch that was checked was false, and no message was repeated, reordered or lost in silence.** `memory_bound` held, with its new allowance: recorders reached 34.2 MiB, and agents 181.
**But ten machines in each run were still behind 32 s after the last kill, and a few of them [called a healthy machine unheard](bugs/fixed/starved-asker-lists-healthy-machine.md).**

| Rule | With ticks | Without | What it was |
|---|---|---|---|
| `healthy_channels_move` | 117,743 of 157,338 | 116,204 of 153,146 | Holds of 3 s at the median, and up to the whole sound end. Thirty machines had an end of 91% and 95% of them. The rule counts holds, so these are not shares of all channels |
| `calm_means_delivered` | 4,756 of 808,286 | 4,568 of 980,006 | `unknown` from the sender's own `close`, which gave up 6 s after the load. Each had an end on one of the ten. None of the sampled messages timed out in the sound end |
| `rows_keep_up` | 9,533 of 201,457 | 8,566 of 201,746 | Of about 98,000 repeated questions, 5.7% and 5.5% got a row over 5 s old or of unknown age. Fifteen machines asked or held 83% and 86% of those |
| `saving_goes_on` | 42 of 3,974 | 37 of 3,973 | Workers of six and five of the ten did not get their last version saved |
| `saved_state_is_resumed` | 26 of 4,000 | 27 of 4,000 | Restarted workers of four and five of the ten never got a sure answer about their state |
| `silent_spares_the_living` | 44 of 297,717 | 156 of 335,245 | Two and four of the ten listed a running worker as `machine_unheard`. None called one crashed, closed or stalled |

The checker's "an age of 0 us" is how a record writes an unknown age, which four in five of those rows had. `row_has_its_age` held for over 530,000 answers in each run.

### The ten

These are cores of two, over the sound end. Seven machines were among the ten both times.

| | Stolen by the host | Idle |
|---|---|---|
| The median machine, in either run | 0.11 | 0.63 |
| The ten, with ticks | 0.10, 0.28, and eight from 0.66 to 1.14 | 0.06 to 0.29 |
| The ten, without | 0.26, 0.33, 0.42, and seven from 0.52 to 1.08 | 0.07 to 0.19 |

A tenth of all machines lost 0.6 core or more. Those of the ten that lost little spent 1.4 to 1.6 cores on their work, where the median machine spent 1.15, so their hosts may have been slow in a way that steal does not show.
Some machines that lost a whole core held up channels, but caught up by the end.

### What the ticks cost

| | With ticks | Without |
|---|---|---|
| Messages that were exact | 11% | 89% |
| Cores of user time on the median machine, in the sound end | 0.68 | 0.64 |
| Million received | 937 | 918 |
| Million sends refused, faults included | 39 | 38 |
| Million `not_delivered`, likewise | 8.5 | 18.8 |
| Million `unknown`, likewise, with those that recorders reject on purpose | 18.7 | 22.8 |

So ticks cost exactness and little else. With one run of each, the other differences may be those of the hosts and of the faults' timing.

### What stands in the way

This load takes 1.15 of a machine's two cores, recorders included. A machine that loses most of the rest cannot keep up, and every channel with an end there waits. The rules on time assume that none is so short of CPU, and among these 500 some always were.
A pass needs hosts that give what they promise, or less work for each message. The rules and the load were left as they are.

### What is not known

- Whether the run passes on 500 sound hosts. One hold in ten was between two machines that each lost under 0.3 core, and 1 to 2% between two with half a core idle. They may have been relayed by a starved one, but a record has no routes.
- Whether the ten would have caught up, and delivered what `close` gave up on. The record ends there.
- What the faults add. No run had none, and most of the ten were as short of CPU before the first.
- How the CPU divides between agent and recorders, and why the same steal left one machine behind and not another.
- How often a healthy machine is listed. The four watched workers were all on one machine.
- Requests, expiry and purges, which these runs did not use.
