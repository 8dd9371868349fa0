# Two founders of three lose their disks behind a cut, and reliably call a moved worker never started

- Rank: 1
- State: fixed
- Found by: an independent tester (a model)
- Promises: none
- Test: `test_two_empty_disks_of_three_are_not_reliable_until_they_hear_the_third` in tests/cli/test_record_past.py
- Cost: two machines of a joinable fleet that boot beside a dead third have only `reliable_in_view`

## How it showed

A file of three had grown to six by joining, and a worker had moved to a joiner. Two of the three booted behind a cut, with empty or old disks. Fetches were rightly unsure. But `silent` was reliable and called the worker `never_started`, and it opened on its old machine too.

## Cause

They have the files, the disks and the silence of two that boot while the third is dead and nothing has joined. Those must serve, since a fleet of three outlives one machine.

## Fix

In a joinable fleet, a machine that is not named, and hears no witness that is, must hear three machines before its answers are reliable. The mark that `init` leaves excuses a first start, and so now stays until there is a record. The test failed without the fix, and the script holds with it.

Waiting for the third disk before any worker opens would stop every such fleet, so [the second start](../two-empty-founders-start-moved-worker.md) stays. Listing five founders rules it out for any two disks.
