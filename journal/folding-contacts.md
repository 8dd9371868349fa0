# Folding contacts, and higher limits

## The problem

A mailbox had room for a contact with every other worker: 512 bytes of shared memory and 160 of the agent's heap. For eight workers among 40,000 that is 205 MiB of an agent's 256, and 20 of a worker's 32.

## Options

| Option | Bytes an id and worker | Why not |
|---|---|---|
| Plan for fewer, and let later channels wait for ever | 0 | Uniform traffic uses every channel within a minute |
| Marks for all, and a pool each for rings of outcomes, earlier readings, drops and channels | 176 | Four pools with four rules for when they run out. Two are written by the worker, which cannot wait for its agent. Under churn each fills in time |
| **One pool of whole contacts, and marks for those at rest** | 84 | Chosen |

The agent already took back the contacts of retired workers, with a handshake that allows for a paused worker. Folding uses the same. It starts only where the bounds have no room for all, so a smaller fleet pays nothing.

- `Mailbox::contact` unfolds a copy for a reader. The first plan was to change each reader. But one that missed a folded contact would report that nothing had been accepted, and its sender would then repeat messages to a successor.
- A channel takes its contact when a message leaves or is settled. Otherwise the channels that wait for dead receivers, 6,000 when 60% of the fleet is lost, would use up the pool.
- A contact that has only delivered messages folds whether or not its outcomes were read, so a program that never reads them is not stopped.
- The marks keep only how far failures reach. So those wait for 2 s, and until the pool is three quarters full.

Half of the simulator's tuned seeds fold every contact as soon as it rests.

## The limits

Ids go up to 65,023, which fills whole blocks of 64. Three things grew with them that had to be undone.

- Six sets of bits in each mailbox's header took 24 KB more, which files at an earlier release's least bounds have no room for. Leaving their untouched halves out of the plan was tried first. The simulator rightly counted them, since they are allocated. Three of the sets now lie in the groups, and grow with the fleet.
- The view's reserve of addresses doubled. A client under `ulimit -v` now maps three eighths of its limit, and treats ids beyond that as left out.
- The pool keeps 32,769 places, so a mailbox's reserve grew by only 9 MiB.
