# While the fleet file's mount hangs, SIGTERM takes the agent out of service but it never exits, and keeps its successor out

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), leads2
- Promises: U6, T8, U7
- Test: `test_an_agent_ends_while_reading_its_fleet_file_hangs` in tests/cli/test_agent_process.py
- Cost: none

## How it showed

While the fleet file's mount hung, SIGTERM took the agent out of service. It never exited, and its locks kept a successor out.

## Cause

The watcher's thread was stuck on the file, and was joined before the locks were released.

## Fix

The watcher and the metrics server now own all that their threads use, and `destroy_within` waits only so long for each. The test fails on 0.3.0 and passes now, and the script and its control hold.
