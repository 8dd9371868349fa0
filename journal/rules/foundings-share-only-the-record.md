# Two foundings share only the record

## The problem

A fleet that is founded again counts moves afresh, and stamps rank by moves first. [A guard](a-lost-stay-outranks-no-later-save.md) stopped an old disk as it took the new record. But until then its agent linked as any other, and its rolls and copies counted. Each way by which they arrived was another bug.

## The rule

A greeting names the origin of its sender's record, and so does each later word of its position. A link between two origins is estranged: it carries the record and nothing else. One that was open when an end took its record is closed before another record is read from it. No route leads to such a machine, so nothing of it is relayed either.

The names are still compared first, so the old founding's `moves` [go on fencing](../bugs/fixed/old-disk-leaves-worker-unable-to-open.md).

## What it costs

Until `fleet recover` has chosen, no message crosses between the two foundings, and an old machine that has booted opens no worker. A greeting has up to nine bytes more.

## What it leaves

A machine with neither a record nor an earlier run folder links to both, and could pass on a roll in the moment before it takes one. A disk of 0.4 names no founding. Two foundings that were both made in format 1 have the same origin. These were read, not seen.

## Options that lost

| Option | Why |
|---|---|
| Each question about state, and each roll, names its founding | Every kind of record would need it, and one would be forgotten |
| Stop the machine whose founding is the older | Nothing but a clock says which that is, and the operator may want the old one |

## Why the simulator missed it

Only a fleet of two or three that loses every disk is founded twice, which few seeds do, and the checks of saved state then bind no longer. Seed 12 of `LateStays` is one. It failed as `agent failed` once the guard was stricter, since the simulator's operator did not know the exit with 8. Past the limit of lost disks, that operator now empties the machine, as the manual says.

tests/sim/refounding_test.cpp stages two foundings with whole agents. The first tests had only keepers of the record, which have no links and no copies.
