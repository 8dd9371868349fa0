# Python `MANUAL`: the worker keeps the payload of every job that raised

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), clients
- Promises: B5, R1, P1
- Test: went with [the inference](../../python-settling.md)
- Cost: none

## How it showed

3,000 failed jobs of 100 KB grew the heap by 288 MiB.

## Cause

Only `confirm` reduced the hands of ended handlers to ids.

## Fix

A hand is reduced when it ends. One that raised with a single message leaves one bit, so that `confirm` of that id still works. Merging raised hands would let one `confirm` cover other failed jobs. A failed batch still leaves its ids, in about 1 KB.
