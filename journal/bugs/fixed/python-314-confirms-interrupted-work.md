# On CPython 3.14, a drain confirms the job that Ctrl-C cut short

- Rank: 1
- State: fixed
- Found by: an independent tester (a model)
- Promises: P1, P13, U23
- Test: `test_a_drain_confirms_nothing_that_ctrl_c_cut_short` and `test_a_second_receive_says_what_to_add_and_takes_nothing` in tests/python/test_settling.py
- Cost: none

## How it showed

Jobs ran under `with contextlib.suppress(KeyboardInterrupt)`, followed by `stop_receiving` and a drain. The interrupted job's sender was told `delivered` in 3 of 3 runs on 3.14, and `unknown` on 3.11 and 3.13.

## Cause

The package found `with` blocks by the instruction `BEFORE_WITH`, which 3.14 does not have. The tests stopped at 3.13.

## Fix

The package [no longer infers](../../python-settling.md) that work was done. It reads no bytecode, and its tests run on 3.14 too.
