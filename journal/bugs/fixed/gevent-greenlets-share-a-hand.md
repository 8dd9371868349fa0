# gevent with `patch_all(thread=False)`: one greenlet's `receive` confirms the message that another is still handling

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), clients
- Promises: P12, P13
- Test: `test_a_second_greenlet_is_refused` in tests/python/test_batches.py
- Cost: none

## How it showed

With `patch_all(thread=False)`, an idle greenlet's receive confirmed the message that another was handling.

## Cause

The hand was cached in a `threading.local`, which unpatched is one for all greenlets.

## Fix

By [the rule of proof](../../rules/python-proof-of-return.md). The cache goes by the caller's frame, which belongs to one
handler. Plain greenlets, and tasks that share a `Worker`, had the same fault. The test failed before and passes now.
The script and its control hold.
