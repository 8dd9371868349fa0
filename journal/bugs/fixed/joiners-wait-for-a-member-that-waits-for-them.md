# Joined machines that lost their disks wait for a member that waits for them

- Rank: 2
- State: fixed
- Found by: an independent tester (a model)
- Promises: none
- Test: `test_joined_machines_start_again_after_a_power_loss_that_takes_two_disks` in tests/cli/test_joining.py
- Cost: none

## How it showed

Three joined machines lost power, and two of them their disks. The two asked the third for the record for ever, and were told that it was still starting.

## Cause

A member answered nobody until it could change the record. It needed a vote from one of the two for that.

## Fix

Only a change of the record needs the witnesses. A machine that the record has as it is gets its welcome from any agent that has a record. One that comes with another address is told so, and of `hearsay fleet recover`.
