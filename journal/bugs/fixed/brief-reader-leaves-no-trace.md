# A worker that reads a message and closes at once is mostly missing from `lost_reader` for good, and `readers` reliably names an earlier one

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), core
- Promises: K2, K18
- Test: `KeptIncarnations.AReaderThatEndsAtOnceIsALostReader` in tests/sim/kept_incarnations_test.cpp
- Cost: none

## How it showed

A job that received one message and closed was missing from `lost_reader` in four tries of five.

## Cause

Claims were made only for living workers, up to 25 ms after the reading.

## Fix

The agent claims an ended incarnation's reading if it is the last. The test failed before the fix, and the script holds now.
