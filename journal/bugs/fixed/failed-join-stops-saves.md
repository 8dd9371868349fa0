# A join that failed at once left a member behind

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), whose part was other systems' reports
- Promises: S1, R16
- Test: `test_a_machine_that_cannot_start_does_not_join`
- Cost: one more connection at a first join

## How it showed

A machine that could not make its state folder joined a fleet of two, which then saved nothing.

## Cause

Only its port was tried before the entry.

## Fix

A first join begins with a trial, which fetches the settings and changes nothing. The machine then tries both folders, `[access]` and the metrics port. One that dies between its entry and its start still counts as any lost machine does.

The finder's script holds with three founders. With its default of two it no longer reaches the trigger, since [such a fleet now waits](lone-founder-behind-a-cut.md).

There its set-up fails because a fleet of two refuses every join unless it is `joinable`. With that setting, and `fleet recover` to found it, the script reaches the trigger and holds.
