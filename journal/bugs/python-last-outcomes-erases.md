# Python: a last `outcomes()` in a `finally`, or after `close`, erases the failure that an exception, Ctrl-C or a cancellation kept its handler from acting on

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), fixes to the clients
- Promises: B4
- Test: `test_word_of_a_failure_stays_until_its_reader_has_lived_on` in tests/python/test_answering.py
- Cost: After any exception since it was read, a failure is told to the successor again

## How it showed

`finally: worker.close(); worker.outcomes()` erased the failure that the exception had kept the handler from acting on.

## Cause

A first fix checked less at a later `outcomes` than at `close`, and after `close` nothing at all.

## Fix

By [the rule of proof](../rules/python-proof-of-return.md). A name is used again only with no sign of any exception.
That can be strict, since to be told twice holds nothing up. The test failed before and passes now. The script and its
control hold.
