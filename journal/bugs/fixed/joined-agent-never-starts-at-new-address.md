# A joined agent never started after its address had changed

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), whose part was the record and membership
- Promises: R11, R12
- Test: `test_a_joined_agent_starts_again_though_its_host_has_lost_its_address`
- Cost: none

## How it showed

With its run folder still there, each start exited with 7.

## Cause

It assumed that only a boot changes an address.

## Fix

It asks the members whenever its last default address is not on this host.
