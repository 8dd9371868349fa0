# One dead address hid why a join failed

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), whose part was other systems' reports
- Promises: H16
- Test: `test_an_address_that_is_off_hides_no_refusal`
- Cost: none

## How it showed

With the wrong key, the log said only that a connection was refused.

## Cause

One error was kept, and that for an address which is off beat all others.

## Fix

Each distinct cause is reported. One that is about the machine itself ends the asking.
