# `--safe-to-stop` allows a fleet to shrink until no fetch is sure

- Rank: 2
- State: fixed
- Found by: an independent tester (a model)
- Promises: S27, U2
- Test: `test_scaling_in_is_called_safe_only_while_fetches_stay_sure` in tests/cli/test_operations.py
- Cost: none

## How it showed

Six of twelve machines were switched off one at a time, each on a yes. Every fetch was then `out_of_reach`, and a machine that rebooted saved nothing.

## Cause

The command counted the witnesses that would remain, and the machines that could record this one's own next boot. It never counted the machines that would remain.

## Fix

It applies to those the rule by which an agent vouches for its workers, and names the machines to start or retire. Machines that have never started count as away, as they do for a fetch.
A fleet of three saves nothing while one is down. A no there would forbid every restart, so it gets a yes that says so.
