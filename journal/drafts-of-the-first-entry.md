# Workers open by the witnesses' drafts until there is a record

## The problem

The first entry takes every witness, since two empty disks and a witness that never started could otherwise found a second record. Messages have always needed only a majority. In between, each agent went by its own file, and [a worker could be open on two machines](bugs/fixed/moves-before-the-record.md).

An agent that boots cannot tell whether its file has been edited. `moves = 1` may be a year old, or a second.

## Options

These were argued. Only the last was built.

| Option | Finding |
|---|---|
| No worker opens before the record | Sound and smallest. But two started machines of three would carry no message, nor would an upgraded fleet with one witness down |
| Agents refuse edits before the record | A machine that boots with the edited file has nothing to compare it with |
| Hold every worker that has ever moved | It stops those of an upgraded fleet. The first entry still does not know who has them open, and two files can still add one name |
| Link only to agents with the same file | A last witness that starts with a newer file never gets an era, so the record never begins. Witnesses that reboot forget the old file |
| **Each disk keeps its first file, and a worker opens where most witnesses have it** | Chosen |

A draft is stored as the value of a vote that has accepted no ballot, as in Fast Paxos. So it needs no new file, and the leader gets all of them in the first phase. The errands that win an era also bring the witnesses' word, as eight bytes for each of the asker's workers, so a start takes no further round trip or sync.

The first entry takes the highest `moves` of any draft. Where another draft has the worker elsewhere, that machine holds it, as after any move. One dissenting draft is enough, since the witnesses may have been changed since a majority agreed.

## What went

A new home guessed from the lives that it had heard, and kept that guess through the first entry. Agents without a record took each other's moves, and refused links over rival ones.

## Limits

A draft is lost with its disk, and the file says who the witnesses are. So before the first entry, an edit counts if most of the witnesses first ran by the edited file, because they or their disks are new. The old machine still evicts the worker as soon as it has that file or the record.
