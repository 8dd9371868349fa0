# Destroying a closed worker erases failures that another thread took before `close` and never acted on: the successor is not told

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), clients
- Promises: M24, B4
- Test: `Outcomes.AFailureIsToldOnceToEachIncarnationUntilItIsDismissed` in tests/runtime/outcomes_test.cpp. [Only `dismiss` ends the word now](../../confirming.md)
- Cost: `earlier_outcomes_lost` stays true for the successor if the thread that asked first neither closes nor calls `outcomes` twice

## How it showed

A resending thread had a failure in hand when the main thread closed. Its resend failed with `closed`, the handle was
destroyed, and the next process was told nothing. A crash kept the word, and an orderly end lost it.

## Cause

`Failures::forget_taken` freed every entry that had been taken, by anyone and at any time. `collected_by` covered them
all in the same way.

## Fix

Each taken entry notes whether it was taken after closing, and only those go with the handle. At the close the others
are put under the incarnation's second name, which `collected_by` does not cover. Callers are numbered by the library,
since the kernel uses a thread's id again. The simulator's programs have one thread, so it could not show this. The test
failed before and passes now. The script and its control hold.
