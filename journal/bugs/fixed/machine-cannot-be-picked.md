# The page could not isolate a machine, and one odd name spoilt all labels

- Rank: 3
- State: fixed
- Found by: an independent tester (a model)
- Promises: H3
- Test: `test_a_machines_whole_name_finds_no_other_machine` in tests/http/trouble_test.py
- Cost: none

## How it showed

"m2" also found m20, and a click on a result's machine did nothing.

## Cause

Only workers could be picked. A domain was cut only if every name had it, and one clash of labels changed them all.

## Fix

A machine's whole name matches no other machine, and a machine has a link and a panel. The end that most names share is cut, and only names that clash affect each other.
