# A restart dropped a changed `--zone`

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), whose part was joins, leaves and edits
- Promises: R11
- Test: `test_a_changed_option_and_an_edit_during_the_stop_both_count`
- Cost: none

## How it showed

The entry had been edited while the agent was stopped.

## Cause

[The rule for changes](../../rules/only-changes-are-wishes.md) brought this in: the change was counted from a stale record, and lost the tie.

## Fix

A start with changed options asks a member first. If none answers, the change can still lose to such an edit, and the log says so only of a tie.
