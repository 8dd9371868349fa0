# A moved worker's history has its new machine's old outages, and lacks the loss that ended it

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), leads from reading
- Promises: H6, L10
- Test: `test_a_moved_workers_history_has_each_machine_for_its_time_there` in tests/cli/test_successors.py
- Cost: 24 bytes an id in the view, and `Health::relocations`

## How it showed

After a take-over, a worker's history had its new machine's earlier cut, and not the loss of its old one.

## Cause

It was chosen by the present machine alone.

## Fix

The view has when each worker came to its last two machines, and the history takes each for that time. Machines before those are left out.
