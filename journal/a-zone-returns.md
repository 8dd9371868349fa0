# A zone is lost, and returns

On 499 real two-core machines, with a third off for 9 s, 164,000 sends between healthy workers were refused, all in the second of the return. The next four seconds had a p99 of 2,236, 1,047, 1,236 and 643 ms, against about 100 before the loss.
That is one run of b8012b47, trained: `hearsay bench --whole-job --warmup 6 --seconds 20 --failing 0-498/3 --outage power:10:19`.

## Why sends were refused

We had reckoned that a lost zone's messages take 6,200 of a worker's 13,760 send blocks, since they fail after 5 s. **But none failed.** A healthy machine counted under a hundred `not_delivered` in the whole run.

| Step | Evidence |
|---|---|
| A dead machine's last link state lists all its links for ever. So one living machine that still lists one dead neighbour puts the whole zone in reach | Every healthy machine reset its 166 sessions at 3, 6 and 7 s after the loss. A session is opened only to a machine that has a route |
| A starved machine does so for seconds. It may also list a link again that it had called down, since it forgives its peers its own stalls | By reading `LinkHealth::forgive` |
| Each moment with a route starts the timeout again, as promise 7 demands | The machines sent 6.8 s of the zone's traffic extra at the return |
| After 9 s the dead had the whole buffer. The rule that a channel leaves as much free as it holds does nothing against 1,300 channels of 8 blocks each | 1.2 million sends to and from the zone were refused too |

Two rules mend that, and either would have done for this run.

**A link state that two neighbours have contradicted relays nothing.** Its machine is still a destination. One that runs answers with a new state, so it is doubted for a round trip.

| Option | Why not |
|---|---|
| Doubt any state with links that their other ends do not list | A new agent lists few, and an extra link may be offered by one end for good |
| Doubt it after one denial | Every link that goes would move the fleet's routes twice |
| Relay only through machines whose beats are heard | Beats follow the routes |
| Name the neighbour's agent in each edge | More bytes and a new format, and it mends only the return |

**The dead get at most two thirds of a send buffer.** The dead are receivers that are not running, are not heard, or have ended since the oldest message that waits for them. Once other channels to the dead hold over half, a send to one must leave twice that excess free.
One such channel, or two, get what they did. A third gets one message of up to 4 KB, where it had an eighth. A machine that hears few others keeps little back, so a stall of its own network is borne for about as long as before.

| Option | Why not |
|---|---|
| Go by the age of a channel's oldest message | A starved sender's are all old, and it would refuse a third sooner |
| Go by how far others have overtaken it | At a million messages a second that is 3 ms, and would reshare streams |
| Count all that other channels hold, which needs no list | Our first form. An independent tester (a model) found that two paused readers then kept a send to a dead worker waiting for good |
| A fixed reserve for the living | The second stuck channel could not take the largest message |

With 66 simulated machines, four of which stall for up to 400 ms, the first messages failed in the sixth second and not the seventh. `LostZone` stages the longer case. A link that is down now also stays so until it is heard.

## Why healthy pairs waited

Nine machines in ten had a p99 under 250 ms over the run. The p99 of the return was made by about five, which had lost half of their CPU or were hot. One of them accepted 25,000 messages a second before the return and 7,000 to 11,000 during it, with the same CPU.

| The agent, ms a second, as the mean of 6 s around the return | Calm | Return |
|---|---|---|
| All | 300 | 466 |
| Differences against bases that lack 1,300 new incarnations | 7 | 36 |
| The cipher and copies, for the backlog's bytes | 27 | 50 |
| Looking ahead along ready channels that had no room to leave | 3 | 22 |
| Searching routes, and ending backoffs after each search | 3 | 14 |
| Fresh pages and `malloc` | 6 | 16 |
| Reviews of waiting channels | 0 | 10 |
| Resets | 0 | 6 |

**The backlog also stopped fresh messages.** New messages give way to any that wait to be written, so once the backlog filled the slice for writing, a turn took only 256 from its workers.
Now sessions that resume together are served last, in a quarter of a slice of their own, or a sixteenth while any other chore lags. That lasts until their backlogs have gone, or for 20 s. It does not apply on a machine for which over three quarters resume.

These are the healthy pairs' p99 in ms, in each second from the return, and 12 when calm. Each is one run of `fleet_waits machines=48 workers=4 zones=3 rate=1000 weight=16 slowness=290 faulty_zones=1 halved=8 calm:3 off:6 on:8`, and `round_ms=1` lifts the pace. The backlog then got one run a turn while others lagged, and went last for only 4 s. The backlog took three seconds with no pace, and four with it.

| | Not paced | Paced |
|---|---|---|
| One slice for all | 216, 362, 85, 21 | 92, 158, 24, 22 |
| **The backlog last** | 36, 30, 25, 22 | **25, 27, 24, 20** |

A round also looks ahead only as far as its lane has credit, and a search of routes touches only sessions that have timed out. The simulator charges for neither, and their gains are not measured.

## Resets

Each reset looked at every open channel: 38 ms of CPU over the return, by the profile, and 166 looks in one turn when the zone is given up. The resets of a turn now share one.
An index of channels by machine would cost every message a write, and could not tell which machine a moved receiver's channel is bound to without one.

## On 499 real machines again

One run of each build, trained, on different hosts. The later has every change above but the longer time for which a backlog goes last, and also other work.

| | b8012b47 | d27613da |
|---|---|---|
| Healthy sends refused | 163,946 | **0** |
| p99 before the loss, ms | 87 to 119 | 70 to 87 |
| The worst second of the outage | 576 | 154 |
| Each second from the return | Infinite, 2,236, 1,047, 1,236, 643 | 278, **601**, 316, 149, 155 |
| Sessions reset by a healthy machine | About 1,200 | About 240 |
| The median machine's stolen cores | 0.15 | 0.09 |

**The target of four times the calm p99 is missed: it is eight.** In that second an agent's user time is 374 ms against 223, and differences are 3.6 times their usual size. The three worst machines had lost over half of their CPU, or had a slow processor.
Their own backlog now waits, but what they *receive* costs more, until bases have the 1,300 new incarnations. That is the same trouble as a load's first seconds.

**`ResumptionPace` stays.** We had hoped that the order of work would replace it. But with `HEARSAY_TUNING=resumption_round=1ms`, which lifts it, the return had 787, 1,548, 1,340, 816 and 284 ms, and 5,445 refusals. A slower pace was not tried.

## Past the target

One run each of d27613da on the 499 machines, with `--whole-job --warmup 6`. Neither is traced.

| Case | Healthy pairs |
|---|---|
| `--rate 3000 --seconds 26 --failing 0-495/5,1-496/5,2-497/5 --outage power:12:21` | **It breaks.** The p99 was 10 to 14 s from the return to the end, 11 s later. 130,000 sends were refused, and 97,000 had not been delivered. But that run's p99 was already 5 to 8 s before the loss |
| `--seconds 14 --failing 0-498/3 --outage restart:12:13`: a zone's agents stop and start together, with no standby | 1,015, 1,227 and 723 ms, and 11,000 refusals in the run. Its hosts were worse, and an earlier second had 1,106 |

A whole zone's upgrade through standbys was not run on real machines.

In the simulator, 60% of 50 machines were off for 7 s at 1.5 times the load, and came back at once: `fleet_waits machines=50 workers=4 zones=3 rate=1500 weight=16 slowness=190 faulty=60 halved=8 calm:3 off:7 on:14`. One run each. No healthy send was refused or failed.

| Healthy pairs' p99, ms | Calm | The loss | Each second from the return |
|---|---|---|---|
| The backlog goes last for 4 s, as long as it is paced | 22 | 343 | 48, 62, 183, 35, 215, 888, 1,324, 1,572, 1,386 |
| **Until it has gone** | 22 | 343 | 48, 164, 179, 33, 32, 30, 29, 29, 29 |

The machines with half a core have almost no time to spare there, so their messages to those that returned were still 1.5 s late after 14 s. No order can mend that.
What breaks next is the second of the loss, in which [steps aside do not get round 60%](starts-and-outages.md#many-machines-lost-at-once), and the second and third of the return, which we have not traced.
