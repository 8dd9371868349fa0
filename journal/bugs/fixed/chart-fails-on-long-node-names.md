# The Helm chart failed on a node whose name is over 63 characters

- Rank: 3
- State: fixed
- Found by: an independent tester (a model)
- Promises: none
- Test: `test_no_message_is_lost` in tests/kubernetes/test_chart.py
- Cost: none

## How it showed

That node's agent refused its name, and so did the example worker that is named after its node.

## Cause

A node's name may have 253 characters, and a machine's or a worker's 63.

## Fix

Both keep the first 46 characters of a longer name, and add 16 digits of its SHA-256. Shorter names stay as they were.
