# While a move has not reached the asker's file, `why` and `health` say that the worker's healthy old machine is not heard

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), the operator's tools
- Promises: T21, T23, F11
- Test: `test_a_machine_that_lacks_the_file_of_a_move_blames_the_new_home` in tests/cli/test_health.py
- Cost: `members` holds its handle's lock while it lists the workers

## How it showed

A worker had moved from m1 to m2, and m0 did not have that file yet. When m2 died, m0 said that the worker's machine m1 was not heard.

## Cause

The mirror of [why-blames-new-home](why-blames-new-home.md). The agent judged by the new home, and the name came from the fleet file.

## Fix

`members` gives the machine on which a worker has started, if that was after a move that the file lacks. The run folder's listing has each worker's moves for that. The commands, the dashboard and the metrics all take homes from `members`. A machine that the file lacks is named `#id`. The test failed before, and the script and its control hold.
