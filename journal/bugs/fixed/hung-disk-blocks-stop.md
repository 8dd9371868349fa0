# Behind a hung disk an agent ignores SIGTERM without limit, says nothing, and `/ready` stays 200

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), known
- Promises: U6, T8, H13
- Test: `test_behind_a_hung_disk_a_stop_is_shown_and_has_an_end` in tests/cli/test_agent_process.py
- Cost: A stopping agent serves on for 10 s at most, and then ends with exit code 7, so U6 is reworded

## How it showed

With a write to its disk hanging, an agent got SIGTERM. It served on without limit, logged nothing, and `/ready` said 200.

## Cause

The loop waited for its disk threads with no deadline, and nothing recorded that it was stopping.

## Fix

It logs the stop, and `/ready` fails from then on. After a second it names the disk, and after ten it closes its ports and fails with `io`. The stuck threads are left to end by themselves, and keep the folders locked, since a successor must not start under a write that may yet land. Linux keeps a process that is in such a write, so its id may stay. The test fails on 0.3.0 and passes now, and the script and its control hold.
