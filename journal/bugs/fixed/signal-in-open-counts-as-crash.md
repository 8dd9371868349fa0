# Python: a harmless signal during `open` is recorded as a crash of the worker

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), whose part was other systems' reports
- Promises: H6, A13, P6
- Test: `test_a_harmless_signal_costs_an_open_no_incarnation`
- Cost: one more call in the C API. A signal no longer shortens the second that a C or C++ `open` gives its agent

## How it showed, and its cause

**Takes** Plain use: any handled signal, such as a sampling profiler's timer, in the moment that `open` waits for its agent.

**Promise** H6: `history` has the incidents since boot. A13: "No running worker is blamed". P6 lists what is a crash.

**Seen** 300 orderly opens and closes, with no error, gave 19 and 6 crashes at 1,000 signals a second; 500 gave 2 at 100 a second: 3 of 3. With no timer: 0 of 3.

**Cause** (read) The binding opens with a timeout of 0, so in `await_permit` (src/client/admission.cpp) an `EINTR` ends the wait. The request stands, the agent gives it an incarnation whose lock is gone, and the binding tries again in silence. Go opens in the same way.

**The finder's idea for a fix** Take the request back before leaving, or keep the seat across tries. An incarnation that nobody took up should be no crash.

## Fix

No signal ends that wait. It asks the binding instead, by [the rule](../../rules/waits-take-nothing.md), and Python gives up only if a handler raises, which P6 counts as a crash anyway.

Taking the request back races with the agent's grant. A grace of 50 ms after a signal would fail again under load.
