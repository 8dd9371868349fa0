# Two machines' files undid each other for ever

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), whose part was the operator's tools
- Promises: R1, S15
- Test: `test_an_old_file_takes_back_no_edit_by_hand`
- Cost: a hand edit that no running agent sees must raise `edits`

## How it showed

After edits on three machines and a power loss, the idle fleet decided 40 entries a second.

## Cause

Edits wrote seats as marks, and under the same `edits` each file won against the record.

## Fix

[Only what has changed is a wish](../../rules/only-changes-are-wishes.md).
