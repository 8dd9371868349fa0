# A machine with a reused id is given a departed machine's outages in `history`

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), leads from reading
- Promises: H6, R18
- Test: `test_a_machine_has_neither_outage_nor_name_of_the_last_with_its_id` in tests/cli/test_successors.py
- Cost: A removed machine's incidents leave the history when its id is reused

## How it showed

A machine that had just joined had a loss and a return from before it existed.

## Cause

An incident has a bare machine id, and the times of hearing were inherited too.

## Fix

The old incidents are withdrawn, and the new machine is awaited as any other. [The rule](../../rules/tables-name-their-owner.md) has the rest.
