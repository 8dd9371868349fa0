# The dashboard's API gives a new machine the name of one that has left

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), the clients
- Promises: H11
- Test: `test_a_machine_has_neither_outage_nor_name_of_the_last_with_its_id` in tests/cli/test_successors.py. It was seen to fail only on the outage, which it checks first
- Cost: none

## How it showed

`/api/members` gave a new machine the name of the last with its id, under the same `version`.

## Cause

Names were read again only for an unknown id, and the version had no names of machines without workers.

## Fix

They are read again whenever they have changed, and the version has them.
