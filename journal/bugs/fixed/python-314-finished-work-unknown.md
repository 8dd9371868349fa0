# On CPython 3.14, ordinary workers leave their last finished job `unknown`

- Rank: 2
- State: fixed
- Found by: an independent tester (a model)
- Promises: P1, P13, U23
- Test: `test_polling_with_wait_for_loses_no_message` in tests/python/test_settling.py, and `test_delivered_means_done` in tests/python/test_endings.py
- Cost: none

## How it showed

Four workers each finished a job and closed: with a `try` round `receive(timeout)`, with a deadline, with `asyncio.wait_for`, and with a lock round the work. All four jobs ended `unknown`. Forty of the package's own tests failed on 3.14.

## Cause

The package went by the names of instructions. 3.14 drops two of them and adds others, so variables and context managers were no longer recognised.

## Fix

The package [no longer infers](../../python-settling.md) that work was done. To teach it the new names would have lasted until the next version.
