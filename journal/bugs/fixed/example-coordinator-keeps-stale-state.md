# examples/coordinator.cpp reports a stale state as a dead worker's last, and never looks again

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), clients
- Promises: B8
- Test: `test_the_coordinator_looks_again_when_a_worker_that_was_only_unheard_has_crashed`, and `test_keepers_take_the_states_of_a_restarted_peer_and_still_have_its_last_life` in tests/cli/test_examples.py
- Cost: none

## How it showed

A worker's agent was paused while the worker ran on and then crashed. The coordinator had reported state 22 with no
caveat, and said no more, though 102 was saved.

## Cause

It recovered once, when the machine went unheard, and ignored `out_of_reach`. The example worker also dropped a
restarted peer's states for 10 s.

## Fix

The coordinator recovers again at each change of cause, says when an answer may not be the last, and tries again while a
newer one is out of reach. A first version missed that a watch does not tell of a changed cause: it now looks at such
workers by itself. The worker keeps three lives of each peer, and the coordinator finds an older life's keeper among its
readers. The test failed before and passes now. The script and its control hold.
