# Once a fleet has shrunk to two, any edit ends joins in silence

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), whose part was the operator's tools
- Promises: joining.md, that a fleet can shrink to any size, and that only one founded with under three refuses joiners
- Test: `test_a_fleet_that_has_shrunk_to_two_takes_joiners_after_an_edit`
- Cost: such a file keeps [the price of being joinable](../shrunk-fleet-stays-down-after-power-loss.md), until the operator writes `joinable = false`

## How it showed

One of three machines left, and a worker was marked optional. The next `agent --join` exited with 3. Without the edit it joined.

## Cause

An edit, like `fleet show`, copies the fleet's retirements into the file, and `joinable` defaults to a count of the machines that the file has in service.

## Fix

If that news would change the default, both write `joinable = true`, with a comment on its price.

An edit that itself retires the third machine still ends joins, and now warns of that. It is how 0.4.0 shrank a fleet, and that fleet must go on booting unattended.
