# A fleet cannot start again from `fleet show` if a machine that joined was a witness

- Rank: 2
- State: fixed
- Found by: an independent tester (a model)
- Test: `test_a_fleet_is_founded_again_from_what_fleet_show_printed`
- Cost: none

## How it showed

After the loss of every disk, nothing could be restored. The first entry waited for the joined machine, which could not join before the first entry.

## Cause

A member let nobody in without a record.

## Fix

Until there is one, it hands its whole file to any machine that the file lists at that address.
