# An agent that starts behind a hung disk, or a hung mount of its fleet file, ignores SIGTERM and Ctrl-C without limit, and logs nothing

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), fixes to the operator's tools
- Promises: T8, U6
- Test: `test_an_agent_whose_start_hangs_says_so_and_can_be_stopped` in tests/cli/test_agent_process.py
- Cost: none

## How it showed

An agent that started behind a hung disk or mount ignored SIGTERM without limit, and logged nothing.

## Cause

The signal only set a flag until `Agent::start` had returned.

## Fix

A start may be killed at any point. So `hearsay agent` logs one that takes over 3 s, and exits with 7 if one is still under way 3 s after a signal. The test failed before the fix and passes now, and the script and its control hold.
