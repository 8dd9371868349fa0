# `fleet retire witness` advises adding the same witness again

- Rank: 3
- State: fixed
- Found by: the model that fixed [safe-to-stop-counts-failed-disk](safe-to-stop-counts-failed-disk.md), following the manual
- Promises: F17
- Test: `test_a_witness_that_was_just_given_up_is_not_advised_again`
- Cost: none

## How it showed

While giving up the dead m3, the warning about too few witnesses said to run `hearsay fleet add witness m3`.

## Cause

It named the first machine that `init` would choose, and that was no witness.

## Fix

It passes over the one that the edit has just removed, and names none if no other is left. The test failed before. A later edit can still name it until it is retired, since the file does not say which machines are dead.
