# `moves` is a fencing token

A new home's last survey is the first phase of Paxos: all but two machines have its file. If those refuse the old stay, it can never have three receipts again, and whatever it saved before is sighted. The survey read, but nobody promised.

Each agent now keeps the most moves that it knows each worker to have, in `Stays`. It learns them from its file, its peers' lists of names, notices, receipts and workers' starts. What its own file lacks goes to its neighbours with the floors, and so to a machine that boots before it may start a worker. The permit keeps it for the next agent.

- Whoever knows of a later stay evicts the worker, and grants it no incarnation.
- A receipt carries the moves that its giver knows, and the publisher is not told of the copies of an earlier stay. The copy is still taken, since repair must carry that stay's last version to the new home.
- An old home vouches for nothing of that worker, and dates none of its rows.
- A receiver's incarnation that has had no message of a channel takes none of an earlier stay.

**Cost.** A worker is evicted when any machine in reach gets the file, not only its own. A moved sender's message that is still under way may fail if its receiver's present incarnation has had none from it.

**Limit.** A worker can start without word from its old machine, and a cut-off machine can restart its workers. So an old home that has met nobody who knows of the move can still start the worker with a lower number. No protocol gives all three.

## With the fleet record

Only the record's counts evict a worker, since the record may refuse a file. But a machine cannot tell a move that is yet to be made from one that its record has missed or lost. So a count in its own file, or in that of a neighbour or witness, keeps the worker from starting under a lower one (`ListedMoves`). That ends when the record makes or refuses the move, or the file is taken back. Word from another machine also lapses once the record has been confirmed as the latest for five seconds on end.

| Option | Result |
|---|---|
| A machine that boots starts nothing until its record is confirmed | One dead witness after a power loss would stop every message. Nor does it help once every disk is old, since the old record is then confirmed |
| A file's count evicts, as in 0.4.0 | A file that is refused or taken back would stop a worker for good |
| Only the machine's own file counts | An edit needs to reach only one machine, so the old home seldom has it |
| Any file that it meets holds back starts, until it is judged | Chosen |
