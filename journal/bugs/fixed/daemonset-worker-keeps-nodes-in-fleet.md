# A DaemonSet's worker keeps its node in the fleet

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), whose part was a user's real work
- Promises: T3
- Test: `test_machines_that_stop_after_a_refused_leave_are_no_outage`, and `AnnouncedAbsence.*`
- Cost: two entries of the record for each agent in a rollout. R16 no longer counts a machine that stopped after `leave --stopping` towards the quarter

## How it showed

Nodes that were removed as the manual said never left, until no answer was reliable.

## Cause

A drain spares such workers, so the stop hook refuses.

## Fix

The chart's hook runs `leave --stopping`, which first has the record note that the machine may stay away. The janitor leaves such machines out when it judges whether an outage is wide, so they go after `remove_after`, at the usual rate. The machine's next agent takes the note back, as does this one if it runs on for two minutes.

A first attempt only had the manual taint the node, which left every other way of removal stuck. Excusing every orderly stop would also remove a zone that was stopped for maintenance. A note in the leader's memory would go with that leader, which in a renewed pool is itself replaced.

Answers are still not reliable while such machines are most of the fleet, but that now ends by itself.
