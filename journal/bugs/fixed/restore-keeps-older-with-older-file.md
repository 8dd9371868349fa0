# `restore` keeps an older version and exits with 0, if the fleet file lacks a move that the snapshot has

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), the operator's tools
- Promises: U12, U14
- Test: `test_a_fleet_file_that_lacks_a_move_keeps_no_older_version_in_silence` in tests/cli/test_restore.py
- Cost: With such a file, the worker's `moves` must be raised first

## How it showed

Hosts were put back from Monday's images, with Monday's fleet file, and Friday's snapshot was restored. A worker that had moved on Wednesday was `kept`, with Monday's state.

## Cause

A stamp with more moves than the file's was thrown away, and a line with no stamp replaces nothing.

## Fix

The stamp is kept, and [the same rule](restore-again-after-slow-clock.md) applies: the worker is `failed`, and the fleet file is named. The test failed before, and the script and its control hold. In `test_a_stamp_from_before_the_fleet_file_was_made_afresh_replaces_nothing`, the first run now fails where the file has the same id and fewer moves.
