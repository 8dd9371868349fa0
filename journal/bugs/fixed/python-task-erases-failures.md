# Python: one greenlet's or task's `outcomes` erases the word of a failure that another has in hand

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), leads
- Promises: M24, P1, B4
- Test: `test_word_of_a_failure_stays_until_it_is_dismissed` in tests/python/test_dismissing.py
- Cost: Failures that are read by tasks which then end are told to the successor again, and past 512 as lost outcomes

## How it showed

One task or greenlet had a failure in hand, another called `outcomes`, and the process was killed. The successor was
told nothing.

## Cause

The library went by the kernel's thread, which they share.

## Fix

By [the rule of proof](../../rules/python-proof-of-return.md). Each handler calls under a name of its own. A `close` in a
`finally`, at exit after an exception, or in a signal handler erased failures in the same way, and now takes a new name.
The library remembers at most three takers for each place of its log. The test failed before and passes now. The script
and its control hold.
