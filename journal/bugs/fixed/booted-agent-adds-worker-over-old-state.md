# On a machine that has booted and waits for witnesses, `fleet add worker` still gives out an id that has a stranger's state

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), who tried [the fix before](added-worker-fetches-strangers-old-state.md)
- Promises: S4
- Test: `test_an_added_worker_gets_no_state_of_one_that_the_upgrades_file_lacked`
- Cost: none beyond that fix's

## How it showed

After a power loss one machine was back first, and the command that had been refused succeeded there. The new worker then fetched the old one's state, in 4 of 4 runs.
Also, once any worker had joined, the next id was above the old one. Adding the old name again then succeeded, and its fetch was a sure `empty`.

## Cause

The agent showed the ownerless ids only in its report on sets, which it makes once it serves. And the command judged the new id, though a higher one is as much a guess.

## Fix

The agent shows them whenever its record changes, from its start on. The command refuses until the file has a worker above them, which only the operator can have written. The test fails without either.
