# A rolling deploy of the example loses a table, if one aggregator's agent is down

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), of the clients
- Promises: O8, O9
- Test: `test_an_aggregator_whose_agent_is_paused_does_not_count_on_keepers_that_have_gone`
- Cost: an aggregator whose agent is down or paused does not end until that is back

## How it showed

Both of its keepers had restarted, and held nothing of it. It exited with 0 all the same, and a third of the confirmed samples were gone.

## Cause

It believed `Freshest` without looking at its coverage. With its agent down, that names the keepers of before.

## Fix

One rule, in ending.go: as its last step, an aggregator asks for each table that it has, its own or another's, until another says itself that it holds that round. One that is at that step says no, so two cannot each count on the other. The rule also mends [a lone leaver](pipeline-empty-leaver-drops-table.md) and [a last keeper](pipeline-last-keeper-leaves-dead-table.md).

The finder's scripts no longer get as far: the last keeper now stays too, since it cannot tell an agent that is down from a dead machine. The test kills the keepers instead.

A second tester (a model) found that an aggregator with this fix could not end beside keepers of the build before, which answer the new question with a summary. That now counts as their word that they have the table, at the round that they claim. Only that tester's script checked it, since the suite has one build.
