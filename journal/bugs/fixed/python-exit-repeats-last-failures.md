# Python: under `sys.exit(main())`, every run is told again of the failures that earlier runs read after `close`

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), later fixes to clients and answers
- Promises: M23, M24
- Test: `test_word_of_a_failure_stays_until_it_is_dismissed` in tests/python/test_dismissing.py
- Cost: none

## How it showed

Under `sys.exit(main())`, each run was told again of all that earlier runs had read after `close`. This came with the
fix of [python-raise-after-close-erases](python-raise-after-close-erases.md).

## Cause

The kept frames held the worker until the interpreter's exit, by when the module's frame had ended by `SystemExit`.

## Fix

Only the frames up to the outermost one that holds the worker count, since it would have gone with that one. If none is
seen to hold it, all count. The test failed before and passes now. The script and its control hold.
