# A removed machine is never told, once all that it knew have left

- Rank: 2
- State: fixed
- Found by: an independent tester (a model)
- Promises: none
- Test: `test_a_removed_machine_joins_again_though_all_that_it_knew_have_left` in tests/cli/test_joining.py
- Cost: one idle thread in an agent that joined

## How it showed

An agent was away while it was removed and every other machine was replaced. Started again with addresses that led to the fleet, it ran alone for ever.

## Cause

The addresses were used only at a boot, and then only once. After that the agent dialled just the machines in its own record, and nobody dials a removed one.

## Fix

While most witnesses are out of reach, the agent asks those addresses again, after 2 s and then at least once a minute. To ask at each restart instead would have made workers wait for dead addresses, and missed a machine that was only paused or cut off.
