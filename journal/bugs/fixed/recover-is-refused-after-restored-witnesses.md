# `fleet recover` refuses to run after most witnesses are restored, where the manual needs it to keep saves

- Rank: 1
- State: fixed
- Found by: an independent tester (a model)
- Test: `test_restored_witnesses_can_be_recovered_while_a_machine_is_away`
- Cost: none

## How it showed

Eight machines of nine booted from backups that lacked a move, while the ninth was off. The manual says to run `hearsay fleet recover` then, and that exited with "there is nothing to recover".

## Cause

The command went by whether the witnesses are heard. Restored ones are.

## Fix

It also asks the agent whether a machine may have entries that the record lacks: one that is unheard, and was admitted before most witnesses were admitted in one entry. Otherwise it still refuses, since a needless recovery makes every set wait for each machine that is away.
