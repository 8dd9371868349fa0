# Where groups live

## The problem

The first pipeline kept its own ring. Scaling in lost 899 samples, since a worker could not give up its keys while it still received.

| Question | Options | Choice |
|---|---|---|
| Where membership is | Gossip with signs of life is quick, but a booted machine knows nothing of a dead member, so machines would disagree for good. The record needs the witnesses | The record. A restart in place changes nothing there |
| How a drain ends | If `open` cleared it, a restart would need the witnesses, and a late `leave_group` could hit the successor | The entry names the incarnation that left, and the agent clears it once a later one runs |
| What is hashed | An id changes when a name joins again | The name |

## Wrong guesses

- **That clients would see the change.** They find new names by the fleet's digest, which covered neither groups nor zones. Every test of a later change failed until it did.
- **That a `std::string` in each entry was free.** With the drainer it added 40 bytes, in two copies, and the largest fleet took 598 bytes an id against a plan of 526. `GroupName` is one word, which gave 560.

`owners` has not been timed. It is linear in the group's size.
