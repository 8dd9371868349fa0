# `fleet finalize` strands a standby of the last release

- Rank: 3
- State: fixed
- Found by: an independent tester (a model)
- Test: `test_no_upgrade_ends_while_a_standby_waits`
- Cost: `finalize` is refused while any standby waits, of whatever release

## How it showed

Every agent was upgraded, and a standby of the last release waited, to go back. `finalize` succeeded. When that agent stopped, the standby exited with 3, and the machine had none.

## Cause and fix

A standby checks the level once. `finalize` has each agent declare its level afresh, and one with a standby now declares only the fleet's present one, since nothing shows the standby's release. A standby that gets ready between that word and the raise is still missed.
