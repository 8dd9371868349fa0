# Settling messages in Python

## The problem

Up to 0.4.0 the package inferred that a message's work was done, from frames and bytecode ([the rule](rules/python-proof-of-return.md)). A function that swallows an error looks like one that succeeds, so
[one false `delivered`](bugs/fixed/python-callee-catches-ctrl-c.md) could not be mended. Then CPython 3.14 changed its instructions, which gave [another](bugs/fixed/python-314-confirms-interrupted-work.md), and [left finished work `unknown`](bugs/fixed/python-314-finished-work-unknown.md).

Now the program says it: `confirm`, `reject`, `with message:` and `dismiss`. The library keeps the three modes, and the package passes them on. Its Python went from 4,218 lines to 2,192, and its tests lost 2,000.

## Choices

Each was argued, and the alternatives were not built.

| Question | Choice | Why not otherwise |
|---|---|---|
| How a message finds its worker | A weak reference, in the native module | With a strong one, a message in a list or a traceback would keep an abandoned incarnation and its name |
| Where `__enter__` and `__exit__` are | In the native module | A signal handler can raise as a Python function begins, which would leave finished work unsettled |
| A block that ends after its worker | Raises `Closed`, unless an exception is leaving it or the worker closed with all settled | Silence would let the program believe that it had confirmed |
| `MANUAL` with several handlers | A second one's receive raises `Unsettled` while the first has messages | Its `confirm` would cover work that is still under way. The look and the receive are one native call, so no thread comes in between |
| How that handler is named | A weak reference to its task, greenlet or thread | Addresses and thread ids are used again. A strong reference would make a cycle that the collector cannot see |
| `Confirm.AUTOMATIC` | Raises, and says what to add | As another name for the default, it would put the error off until the second message |
| What `confirm` takes | An id, or the message | To make the id costs about 0.3 µs, and to pass the message was a `TypeError` that helped nobody |

## Cost

The target was 2 µs for a receive with its confirmation. These are microseconds of the receiving thread's CPU for each 8-byte message, taken from a queue of 20,000, five times over.
Each cell is the least and the most of three such runs, with 0.4.0 and 0.5.0 in turn. The host was a 32-core virtual machine with a load average of over 100.

| Loop | 0.4.0, 3.11 | 0.4.0, 3.14 | 3.11 | 3.12 | 3.13 | 3.14 |
|---|---|---|---|---|---|---|
| `confirm(receive().id)` | 4.9–5.9 | 3.8–4.7 | 0.43–0.78 | 0.72–0.76 | 0.59–0.90 | 0.71–0.76 |
| The same, `INDIVIDUAL` | 0.95–1.5 | 1.1–1.5 | 0.43–0.76 | 0.53–0.77 | 0.54–1.1 | 0.53–0.86 |
| The same, `MANUAL` | 6.1–8.9 | 5.5–7.9 | 0.97–1.1 | 1.0–1.2 | 0.87–1.6 | 0.90–1.1 |
| `with receive():`, against an automatic `receive()` | 0.80–1.1 | 0.76–1.1 | 0.41–0.48 | 0.32–0.47 | 0.32–0.53 | 0.34–0.51 |
| The same, in a function that is called for each | 4.9–7.9 | 4.3–5.9 | 0.43–0.53 | 0.42–0.56 | 0.46–0.58 | 0.42–0.54 |
| asyncio: `with await receive():`, against automatic | 2.5–3.2 | 1.8–2.5 | 0.57–0.74 | 0.54–0.85 | 0.71–0.75 | 0.65–0.77 |
| asyncio: `confirm` of the id | 7.2–9.7 | 6.5–8.3 | 0.80–1.1 | 0.80–0.97 | 0.73–1.3 | 0.74–1.1 |
| The same, `MANUAL` | 10–12 | 7.3–12 | 1.5–1.6 | 0.85–1.2 | 0.85–1.3 | 1.2–1.4 |

The guess, from 0.4.0's `confirm`, was that explicit settling would cost about 2 µs and so be slower than the automatic mode's plain loop. It is twice as fast: the time had gone on noting who had each message.

## Tests

Those of how a catch, a drain, a dispatcher or a generator was judged went with the inference. The table of handlers, endings and closers stays, with `with message:` in its loop, and no row now allows either fate.

`test_an_interrupted_call_of_outcomes_has_taken_nothing` then never ended. It started a 50 µs timer for each call and waited for 200 hits, but the call had become too short to be hit.
The timer now runs throughout. The test still fails if the native subscript is replaced by a call.
