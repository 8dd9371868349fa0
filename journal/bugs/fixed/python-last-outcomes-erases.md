# Python: a last `outcomes()` in a `finally`, or after `close`, erases the failure that an exception, Ctrl-C or a cancellation kept its handler from acting on

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), fixes to the clients
- Promises: B4
- Test: `test_word_of_a_failure_stays_until_it_is_dismissed` in tests/python/test_dismissing.py
- Cost: A failure is told to the successor again if an exception has ended the function that read it

## How it showed

`finally: worker.close(); worker.outcomes()` erased the failure that the exception had kept the handler from acting on.

## Cause

A first fix checked less at a later `outcomes` than at `close`, and after `close` nothing at all.

## Fix

By [the rule of proof](../../rules/python-proof-of-return.md). A name is not used again if the reader was cut short, or an
exception has ended one of its functions, or after its `close`. A first version spent it at any new exception. That was
too strict: a program that reads outcomes in `except Undelivered` never answered for any. The test failed before and
passes now. The script and its control hold.
