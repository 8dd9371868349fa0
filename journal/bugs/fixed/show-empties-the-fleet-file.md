# `fleet show > fleet.toml` loses the fleet file

- Rank: 2
- State: fixed
- Found by: an independent tester (a model)
- Promises: none
- Test: `test_the_running_fleet_can_be_written_over_the_file_that_is_read`
- Cost: one unsynced write when an agent reads its file

## How it showed

The command failed, and left the file empty. Its paths, settings and comments were nowhere else.

## Cause

The shell empties the file before the command reads it.

## Fix

Each agent keeps a copy of the file in its state folder, and `fleet show` reads that if the file is empty. It looks only in the usual places: searching the running processes for the folder would let any user plant a file for root to print.
