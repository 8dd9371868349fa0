# After a power loss, nothing is saved if a joined witness that was once edited returns without its disk

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), of the operator's tools
- Promises: a joined machine starts again with the same command
- Test: `test_a_marked_witness_returns_from_a_power_loss_without_its_disk` in tests/cli/test_record_is_truth.py
- Cost: a successor at the same address keeps a mark that its options leave out

## How it showed

It took `fleet mark short-lived`, a power loss of all, and that one disk empty: 3 of 3 runs. The error asks for the options that it had, which it was given.

## Cause

By reading: the join differs from the edited entry, which cannot change until that witness is back.

## Fix

A member lets a machine back at its own addresses with no entry, whatever its marks. An option that is left out asks for no change, and one that differs is [proposed by its file](../../rules/only-changes-are-wishes.md) once it runs. Taking the entry's marks only where the command gives none would have left the same wait for `--short-lived` after `fleet mark lasting`. The test failed without the fix, and the finder's script holds with it.
