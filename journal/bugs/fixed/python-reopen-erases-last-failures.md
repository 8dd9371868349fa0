# Python: opening the worker again erases the failures that an exception kept it from acting on after `close`

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), later fixes to clients and answers
- Promises: B4
- Test: `test_word_of_a_failure_stays_until_it_is_dismissed` in tests/python/test_dismissing.py
- Cost: Such a closed worker is abandoned when its name is opened again, so its calls raise `Closed`

## How it showed

A job read its failures after `close` and raised. The same process opened the name again, and no successor was told.

## Cause

A successor in the same process skips what was read after closing, unless the old handle has been destroyed over an
exception. The kept frames held that handle.

## Fix

A first version broke the script's control: reading a frame's variables in `__del__` revived the worker, so that now ends
the handle itself.

Opening first judges the closed workers of that name, and abandons one whose reader was cut short. A reader on another
handler that still runs, such as a pool's thread, is not judged, and there opening answers for it as the header says.
The test failed before and passes now. The script and its control hold.
