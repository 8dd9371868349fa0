# Health reports

The agents knew which workers were silent, but Prometheus did not, and nobody but a worker's own machine could see
how old its backlog was or who filled it. The options below were compared on paper, and only the chosen ones were built.

## Who exports a worker's liveness

| Option | Why not, or why |
|---|---|
| Every agent, for every worker | 500 machines and 4,000 workers would make two million series of each metric |
| Only its own agent | The series vanishes when the machine does, which is when it is wanted |
| The dashboard | Alerts would depend on one optional process |
| **Its own agent, or else the next machine in the ring that is heard** | One series a worker, also when its machine is gone |

An agent that is cut off hears nobody, so by that rule it would stand in for the whole fleet and call it down. So an agent whose view is not reliable
stands in only if it is a witness. If Prometheus can see both sides of a cut, a worker has two series, and the alert takes the better.

## Crash loops

Counting changes of incarnation on other machines misses a worker that crashes twice between two bulletins, and cannot tell a crash from a
close. The worker's own agent sees every lock that is freed, so it counts, in shared memory that outlives it.

## Who fills a backlog

Walking the queue costs a read of the disk. Subtracting message numbers is wrong, since failed sends leave gaps and a restart
starts again. So each letter carries its ordinal in its channel, and a sender's share is one subtraction.

Reports ride in bulletins once a second, and only for workers with something to tell. They name three senders at most, so
`why` on another machine misses a sender's smaller shares.

## Busy workers

A heartbeat thread in the library would keep a deadlocked worker alive for ever. So a worker names a time, and its agent vouches for it until
then, for as long as it holds its lock. A crash frees the lock, and so shows at once. A planted agent that ignores the time is caught
by the simulator within 5 seeds.

## History

Watches already had a ring of changes, but a lost machine fills it with one entry for each worker. Incidents have their own ring, in which
that is one entry. It replaced the separate log of unheard machines.
