# Copies whose workers the fleet lacks take the room of others' until `discard-unclaimed`

- Rank: 3
- State: given up
- Found by: an independent reader (a model) of the manual
- Promises: none: the memory bound holds
- Test: none. `test_copies_of_a_worker_that_the_fleet_lacks_are_counted_until_they_are_discarded` stages such copies, but too few to fill a store
- Cost: after a recovery that lacks thousands of workers, see `hearsay health`

## How it would show

By reading, each takes a few hundred bytes of its store's index. Once that is full, the machine refuses other machines' copies, and its log names the command. Saves then go to other machines, or wait. Nothing is lost, and no answer is wrong.

## Why it stays

Such a copy may be the only one of a worker that returns, and [only evidence frees a copy](../rules/a-copy-goes-on-evidence.md).
