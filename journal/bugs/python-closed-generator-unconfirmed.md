# Python: after `break` from a generator that has a `try` around its `yield`, an orderly `close` does not confirm the last message

- Rank: 3
- State: open
- Found by: an independent tester (a model), later fixes to clients and answers
- Promises: see below
- Test: tests/bugs/python-closed-generator-unconfirmed.sh, expected to fail
- Cost: none yet

## How it showed, and its likely cause

- Kind: regression of 0971e15, on the safe side: a handled message ends `unknown`, and the sender's `flush` or `close` fails. Proposed rank: 3. **0.3.0 does not have it** (exit 0).
- Promise: api.md Python (confirmed when its handler "closes in an orderly way"). The only exception is the GeneratorExit with which Python drops the generator, which `_has_ended_well` means to excuse.
- Takes: `def jobs(w): try: while True: yield w.receive(20) / except hearsay.TimedOut: return`, or any `try`/`finally` around the `yield`. The consumer handles a message, breaks and leaves `with`.
- Runs: 3 of 3, in both ways. Control (no `try` in the generator): `delivered`. A plain async generator over `async for` is confirmed too.
- Cause (read): generators' frames now count. One that is closed inside a `try` ends at a `RERAISE`, not at its `YIELD_VALUE`, so `has_yielded` is false and `Place._raised` takes it for a handler that raised. The tests' generators have no `try`, or are run to their end.
- Way round: keep the generator in a variable until after `close` (run: confirmed), or call `confirm(message.id)` before the `break` (not run).

## Fix

No fix has been tried yet.
