# `moves` is a fencing token

A new home's last survey is the first phase of Paxos: all but two machines have its file. If those refuse the old stay, it can never have three receipts again, and whatever it saved before is sighted. The survey read, but nobody promised.

Each agent now keeps the most moves that it knows each worker to have, in `Stays`. It learns them from its file, its peers' lists of names, notices, receipts and workers' starts. What its own file lacks goes to its neighbours with the floors, and so to a machine that boots before it may start a worker. The permit keeps it for the next agent.

- Whoever knows of a later stay evicts the worker, and grants it no incarnation.
- A receipt carries the moves that its giver knows, and the publisher is not told of the copies of an earlier stay. The copy is still taken, since repair must carry that stay's last version to the new home.
- An old home vouches for nothing of that worker, and dates none of its rows.
- A receiver's incarnation that has had no message of a channel takes none of an earlier stay.

**Cost.** A worker is evicted when any machine in reach gets the file, not only its own. A moved sender's message that is still under way may fail if its receiver's present incarnation has had none from it.

**Limit.** A worker can start without word from its old machine, and a cut-off machine can restart its workers. So an old home that has met nobody who knows of the move can still start the worker with a lower number. No protocol gives all three.
