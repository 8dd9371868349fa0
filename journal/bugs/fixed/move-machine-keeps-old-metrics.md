# After `fleet move machine`, the replacement's agent does not start: the file keeps the dead host's `metrics` address

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), operator
- Promises: U10
- Test: `test_a_machine_that_moves_takes_its_ports_along` in tests/cli/test_edits.py
- Cost: A move to another host is refused without `--listen` or `--metrics` if the old one was on a further interface

## How it showed

A dead machine's replacement got a new address by `fleet move machine`. Its agent did not start, since `metrics` still named the dead host.

## Cause

The edit kept `metrics` as it was, and dropped an explicit `listen`, without a word of either.

## Fix

`carry_over` moves each along where its meaning is plain: on the machine's own address, on every interface, or on loopback. Otherwise it asks. The test failed before the fix and passes now, and the script and its control hold.
