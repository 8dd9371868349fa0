# On an empty disk, `fleet show` said that the fleet had no record

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), whose part was backups and the examples
- Promises: L14
- Test: `test_an_empty_disk_does_not_show_its_file_as_the_running_fleet`
- Cost: it exits with 4 before the founding too

## How it showed

It printed its own file, and exited with 0.

## Cause

[The first fix](show-passes-stale-fleet-as-running.md) took this agent's lack of a record for the fleet's.

## Fix

That exception is gone.
