# Python: a message that one call of a helper receives, and the next fails to handle, is confirmed

- Rank: 1
- State: fixed
- Found by: the model that fixed the clients, from a lead
- Promises: P13, M3
- Test: went with [the inference](../../python-settling.md)
- Cost: a polling loop whose helper does anything before it receives, or is in a variable that may change, leaves its last message `unknown`

## How it showed

A loop called `step()` under `except KeyboardInterrupt`. One call received, and the next was interrupted in the work. The message was `delivered`. So it was in a loop over stages, of which the first received.

## Cause

The fix of [python-catch-without-trace](python-catch-without-trace.md) took every return to the same call for another receive.

## Fix

It counts as one only if each function on the way is called by its own name or from a local variable that cannot change, and goes straight to its own call. A first version left out helpers that begin with `for message in worker`, which an older test caught.

It also left out `recv = worker.receive` and lambdas, which an independent tester (a model) found: `polling_by_another_name` and `polling_by_a_lambda`. Loops that compute the receive's timeout inside the `try`, or reach it through an object's attribute, ended `unknown` before and still do. Any call or property there could be the work, so the manual's sentence now says which loops are sure.
