# Python: `close` in a signal handler confirms the interrupted message if the handler has reset the signal, is an object, or makes a task of it

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), clients
- Promises: P10, M3
- Test: `test_delivered_means_done` in tests/cli/test_endings.py
- Cost: A `close` with a message in hand, from a function that began after the receive, walks the heap once

## How it showed

SIGTERM came in mid-job. Its handler reset the signal, or was an object, or made a task of `close`, and the job was
`delivered`.

## Cause

The stack was searched for the code of the handlers that were installed at that time, and for a task only once that ran.

## Fix

By [the rule of proof](../../rules/python-proof-of-return.md). A receive in a signal handler had no check at all. Its
messages now join the interrupted one, and share its fate. The test failed before and passes now. The script and its
control hold.
