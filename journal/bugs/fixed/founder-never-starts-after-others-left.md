# A listed machine never started once all that it knew had left

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), whose part was the record and membership
- Promises: R22, R3
- Test: `test_a_founder_starts_though_all_that_its_record_knows_have_left`
- Cost: none

## How it showed

It waited for witnesses that had left, while a healthy fleet dialled it.

## Cause

An agent with no era closed the links of those who dialled it, before any record had crossed.

## Fix

With an empty disk, [that was fixed already](empty-disk-does-not-listen.md). With an old record, it now does the same once it has waited longer than a boot takes.
