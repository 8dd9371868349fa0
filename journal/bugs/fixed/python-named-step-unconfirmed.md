# Python: a caught error of `consumer.step()` is not dealt with in many ordinary programs, which holds back later outcomes

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), breaking fixes
- Promises: P13
- Test: went with [the inference](../../python-settling.md)
- Cost: none

## How it showed

A service caught one bad message's error and ran on, and its sender's `flush` timed out. This came with the second fix of [python-c-dispatcher-confirms](python-c-dispatcher-confirms.md).

## Cause

The name was not found: behind an argument with `if`, `and` or `or`, behind `__slots__`, or in a variable that seemed to be set in a loop, since from 3.12 on handlers jump backward.

## Fix

What all ways agree on stays known where they meet, slots are read, and a variable may change only if its store can be reached from its load. Three rows failed before.

A coroutine that a plain wrapper returns still gives no proof, since the wrapper may have put compiled code around it. The manual asks for a name of that very function.
