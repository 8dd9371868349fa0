# Python: after `break` from a generator that has a `try` around its `yield`, an orderly `close` does not confirm the last message

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), later fixes to clients and answers
- Promises: P13
- Test: went with [the inference](../../python-settling.md)
- Cost: none

## How it showed, and its likely cause

- Kind: regression of 0971e15, on the safe side: a handled message ends `unknown`, and the sender's `flush` or `close` fails. Proposed rank: 3. **0.3.0 does not have it** (exit 0).
- Promise: api.md Python (confirmed when its handler "closes in an orderly way"). The only exception is the GeneratorExit with which Python drops the generator, which `_has_ended_well` means to excuse.
- Takes: `def jobs(w): try: while True: yield w.receive(20) / except hearsay.TimedOut: return`, or any `try`/`finally` around the `yield`. The consumer handles a message, breaks and leaves `with`.
- Runs: 3 of 3, in both ways. Control (no `try` in the generator): `delivered`. A plain async generator over `async for` is confirmed too.
- Cause (read): generators' frames now count. One that is closed inside a `try` ends at a `RERAISE`, not at its `YIELD_VALUE`, so `has_yielded` is false and `Place._raised` takes it for a handler that raised. The tests' generators have no `try`, or are run to their end.
- Way round: keep the generator in a variable until after `close` (run: confirmed), or call `confirm(message.id)` before the `break` (not run).

## Fix

A `try` passes GeneratorExit on just as it does an error, so the generator's frame alone proves nothing. Its reader's does.
A generator that has ended at a `RERAISE` counts as closed at its `yield` if all of this holds:

- The reader's loop calls the generator function itself, so nobody else could have resumed it or been given its error.
- No way leads from an error at that loop to where the reader stands, not even one that comes round to the loop again.
- No error of the generator's clean-up could leave at that `RERAISE`. Python drops such an error.
- No way through a catch leads from the receive to a `yield`.

Any other shape, such as `enumerate(jobs(worker))` with a `try` in `jobs`, is still `unknown`, and the manual says so.
Four tests failed before. The others make each step of a generator fail, and demand `unknown`.

Weighed, and left: holding the generator, which would put off its `finally`; and a weak reference to it, whose callback
would see it at its `yield`, but the stable ABI has no way from a frame to its generator.
