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

**The dead get at most two thirds of a send buffer.** Once other channels hold over half, a send to a receiver that is not running or not heard must leave twice that excess free.
One stuck channel, or two, get what they did. A third gets only its one small message, where it had an eighth. A machine that hears few others keeps little back, so a stall of its own network is borne for about as long as before.

| Option | Why not |
|---|---|
| Go by the age of a channel's oldest message | A starved sender's are all old, and it would refuse a third sooner |
| Go by how far others have overtaken it | At a million messages a second that is 3 ms, and would reshare streams |
| A fixed reserve for the living | The second stuck channel could not take the largest message |

With 66 simulated machines, four of which stall for up to 400 ms, the first messages failed in the sixth second and not the seventh. `LostZone` stages the longer case.

## Resets

Each reset looked at every open channel: 38 ms of CPU over the return, by the profile, and 166 looks in one turn when the zone is given up. The resets of a turn now share one.
An index of channels by machine would cost every message a write, and could not tell which machine a moved receiver's channel is bound to without one.
