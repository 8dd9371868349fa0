# An agent with a `metrics` address does not start under the documented `ulimit -v`

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), stress
- Promises: R10
- Test: `test_an_agent_with_metrics_keeps_to_the_documented_address_space` in tests/cli/test_agent_process.py
- Cost: none

## How it showed

With a `metrics` address, an agent did not start under the documented `ulimit -v`.

## Cause

glibc gave each of its threads a heap with 64 MiB of addresses, and the metrics add a thread and a mapping of the view.

## Fix

`hearsay agent` allows three heaps. A program that hosts an agent owns that setting itself. The threads that look up names now have stacks of 1 MiB, not 8. The test fails on 0.3.0 and passes now, and the script and its control hold.
