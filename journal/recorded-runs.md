# The recorded run on real machines

`hearsay-chaos host` ran on two-core machines with eight recorders each, at 2,000 messages a second and its default of one tick in 1,000 sends. [The script](measured/recorded-host.sh), tidied since, is one machine's part. Each machine killed a worker or its agent every 40 s on average.
Two machines lost their disks, one was paused for 7 s, a third of them was cut off, and that third was then off for 7 s. The last 27 s were judged as sound, and the last 8 as calm. **No run passed.**

| Machines | Build | Million sent | Rules broken |
|---|---|---|---|
| 66 | ebbddf3a, untrained | 117 | `healthy_channels_move`, 1,701 times, all at one machine. It had lost 1.2 cores a minute before, but that run did not sample CPU |
| 66, again to sample it | The same | 118 | The same rule, 17 times, all in one second at the machine that lost most: 1.4 cores then |
| 500 | d27613da, a trained agent | 858 | Five, below |

On 66 machines the power losses dropped unsynced writes, and the cut was made one way and then both. On 500 the third's processes were only killed, and there was one cut.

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
So the next run should tell the ticks from the faults, with one run that has none of each, and keep digests of about 300 KiB.
