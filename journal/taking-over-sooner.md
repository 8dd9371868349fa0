# How soon a new machine takes over

## The problem

A machine that replaced a dead one served after 4.3 s on 499 real machines. Three of those were a rule: an agent took no worker over until it had run so long, since it has routes to the witnesses before it has heard every machine.

That rule also did too little. An agent that had been cut off and was just reconnected took over a worker whose machine ran. The fence kept that from losing anything, but the worker was evicted.

## The options

| Option | Why not |
|---|---|
| Take over once the roster has caught up | That is half a second, so an agent's restart would pass for its machine's death |
| Ask the witnesses when they last heard the machine | A new question on the wire, to save under a second |
| **Give the machine the second that a settled agent gives, counted while in touch** | Chosen |

An agent is in touch while it has lately heard half of the witnesses, and could propose. The second is enough if the link states show that the machine has gone. Otherwise it is three, as before.

**Wrong guesses.**

- *In touch* first meant having routes to the witnesses. Routes can outlast the start of a cut, so an agent that was itself cut off proposed a take-over, which was decided as the cut ended. The simulator's new check `usurped` found that in one seed of 120.
- *Gone* first meant that no route led there. On 65 real machines the slowest of 20 replacements still took 3.2 s, against 3.5 before. One starved neighbour lists a dead link for seconds, which gives the same in the simulator. Now it is enough that most of the machine's neighbours have given it up.

## What it gains

With 30 agents on one busy host, the slowest of nine replacements served after 1.39 s, in each of two runs. The last change came after those.
One second of that is the old machine's silence, which no agent can shorten.

**On 499 real machines the slowest of 50 still took 4.3 s, so the target of 3 is missed.** Counters that were read each second show one such gap. That machine left gracefully, so no take-over was involved.
Its host had hardly any idle time, it was already taking a third of its messages, and the benchmark runs the new agent on the same two cores. Most others had one or two readings with no message, and five had three.
No timer shows in its counters. The new agent had the record in its second reading, and heard the fleet in its third. It then took two more to get a message, while the host had 0 to 90 ms a second idle, lost 310 to 430, and kept the agents waiting for a core for 1.2 to 1.5 s a second. That host was the busiest of the 499.
The benchmark now also gives the median and the 90th percentile, which that run lacked.

An agent that keeps losing touch now never takes over, and says that it cannot tell yet.

## Undone

The second was too short: [a restart of an agent passed for its machine's death](bugs/fixed/take-over-counts-after-one-second.md). A take-over now waits the five seconds that the manual always gave. Being in touch is still how they are counted.
