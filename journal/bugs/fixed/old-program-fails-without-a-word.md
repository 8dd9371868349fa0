# A C++ program that confirms nothing fails without saying why

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), explicit settling
- Promises: M29
- Test: `Settling.AProgramThatSettlesNothingIsToldOnceOnStandardError` in tests/runtime/settling_test.cpp
- Cost: the C++ library can write one line to standard error for each worker

## How it showed

The program in 0.4.0's README, unchanged, printed its greeting, waited a second and exited with 1. Nothing said what to add.

## Cause

The advice was only in the error's text. That program tests `close` for success and drops the error. So does a loop that runs while `receive` succeeds, and `value()` throws without the text.

## Fix

A worker in the default mode prints the advice at its first `unsettled`, unless it has settled a message by then. C and Python print nothing: the old C program does not compile, and Python's exception has the text.

The first attempt printed the error's own text. That allocates, which the test of allocations caught.
