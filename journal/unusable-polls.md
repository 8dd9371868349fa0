# Why polls are unusable under churn

Two runs on 125 real machines had 84% of `silent` and 97% of `freshest` usable. The benchmark's `unusable_polls` and `stalest_row` gave these reasons.

| Finding | Likely cause, by reading |
|---|---|
| Nine in ten unusable polls of `silent` listed a worker as `machine_unheard`, and each one sampled had a new name | Its entry in the record arrives before its machine's roll has it. That machine's beat could speak for it |
| About half of those of `freshest` were `own_agent`, all in one second | The asker's own agent restarted |
| Nearly all the rest were `awaited` | Subjects that have just begun or ended wait for a canvass |
| The stalest row was an empty answer. When calm it was the first, and later ones were under 1.8 s old | A first answer is empty by design. So are those after an agent's restart, or when the fleet grows by 64 ids |

## What a roll lacks

At each beat a machine's roll is true, and it has all that have started there. So what it lacks had not started by then.

| Word that overtakes the roll | What follows | Only if |
|---|---|---|
| The entry of a new worker, also in a reused column | It is `never_started`, for as long as that machine beats | It has never moved. Otherwise it may be running where it came from |
| A stamp of a successor | It showed life after the last report on its predecessor | Its number is the very next, and that report is from the boot that ran the predecessor. Any other may be a clone's, or have died with a boot |

A worker that starts in a new range of numbers can thus still be `machine_unheard` until its roll comes, for an asker that has its stamp sooner. That is [still open](bugs/stamp-overtakes-move.md). One that moves, or starts after a reboot, [no longer is](bugs/fixed/moved-worker-unheard-for-a-moment.md).

We did not build three other ways. A grace for new names would be a guess, and would leave out a worker whose machine is dead. Each worker's home in the view would change the layout, and raise the least memory. Clearing a reused column's life would lower an incarnation that channels go by.

Our first version failed in small fleets. There a roll is restated at every beat, and the view's beat was stored only when it came without one.

## A restart of the asker's agent

We took these polls for the time that the agent is down. But they were as many with 240 workers as with 8,000. Most were [a wait for a machine that had died earlier](bugs/fixed/dead-machine-prolongs-restart.md). While it is down, no answer can be reliable.

## On one host

These are single runs on a busy host, of `hearsay bench --whole-job --machines 12 --workers 240 --rate 10 --seconds 5 --windows 6 --churn 1.4`. None has the fix for that wait.

| Run | Usable `silent` | Usable `freshest` | Workers called unheard in reach |
|---|---|---|---|
| Before | 99.43% | 99.94% | 10, which is every new name |
| A roll speaks for what it lacks | 100% | 99.96% | 0 |
| The same with `--upgrade-batch 2` | 99.70% | 99.60% | 0 |
| And with `--replace 10` | 97.95% | 97.80% | 0 |

Polls of `freshest` that are `awaited` are not mended.

After the round's fixes of answers, one run each of that command, on a host with twice as much load as cores:

| Build | Usable `silent` | Usable `freshest` | Workers called unheard in reach |
|---|---|---|---|
| `0127566e` | 99.74% | 99.954% | 8 |
| With the fixes | 100% | 99.948% | 0 |

Near the end of the round, on `f9567de7`, two runs each, in turn, on a host that was as busy:

| Build | Usable `silent` | Usable `freshest` | Workers called unheard in reach |
|---|---|---|---|
| `0127566e` | 99.38%, 99.15% | 99.942%, 99.946% | 9, 10 |
| `f9567de7` | 100%, 100% | 99.951%, 99.947% | 0, 0 |

## On 499 real machines

One run of d27613da under the whole churn, for 40 s.

| Question | Usable | Unusable as `own_agent` | As `awaited` | Usable but for `own_agent` |
|---|---|---|---|---|
| `silent` | 98.6% | 55 | 0 | 100% |
| `freshest` | 98.2% | 1,848 | 517 | 99.6% |

**Every `own_agent` fell in 550 ms of the asker's one hand-over**, and 99% allows 400 in so short a run. The likely cause, a wait of 500 ms for a machine that had just died, [has since been ended](standby.md#measurements).
A new agent still waits until every machine to which a route leads has been heard promptly, for up to 1.5 s, so one starved machine can do the same. That wait keeps it from listing workers that it has only failed to hear, and was left.
