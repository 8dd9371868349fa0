# A full machine stopped following the record, and denied saved state

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), whose part was the record and membership
- Promises: S2, A1, Y6
- Test: `test_a_machine_with_no_room_for_one_worker_follows_the_others`
- Cost: none

## How it showed

A machine had all the workers that fit, and a burst of jobs elsewhere took more columns. From then on it went by old names, and its answers were reliable again once the jobs had retired.

## Cause

One entry that did not fit kept out all later ones, and only live workers in missing columns counted as left out.

## Fix

It follows all but further blocks of columns and newcomers of its own. Every column in which it is behind the record counts as left out, which makes fetches of it unsure, and lists unreliable.

It still cannot serve workers in those blocks until its bounds are raised. Refusing the joins instead would let the fullest machine cap the fleet, by bounds that the others do not know.
