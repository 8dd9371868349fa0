# A log that was replaced stays on disk, beyond the manual's sizing

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), on real programs
- Test: `test_a_log_that_replaces_another_outlives_it` in tests/python/test_logs.py
- Cost: a log that `log restore` or `--replace` has replaced with a log can no longer be read by its incarnation

## How it showed

Three restores of a log filled disks that were sized as the manual says.

## The cause

A replacing log outlived the old one only if that was damaged, so up to three stayed whole.

## The fix

It always does, as a rewrite does. Published versions that a log replaces still stay.
