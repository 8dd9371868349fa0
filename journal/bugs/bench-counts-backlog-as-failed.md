# The benchmark's `failed` includes messages that its own `close` gave up

- Rank: 3
- State: open
- Found by: an independent tester (a model)
- Test: tests/bugs/bench-counts-backlog-as-failed.sh, expected to fail, which CI does not run
- Cost: none

## How it shows

Promise 7 (I4, I10): no message to a running receiver times out. The README says that 36,000 "failed" in a calm run. This shows the only
way that was found to get such a figure from short CPU: the benchmark's own workers close 10 s after the load, and `failed` counts
what `close` then calls `unknown`. The agents time nothing out.

Steps: `hearsay bench` on six machines. One machine's agent and workers are stopped together for 10 to 300 ms at a time, to the end.
It exits with 1 while `failed` is above 0, and prints `failed_by_cause`. A cause other than `last_deadline` would be the product's.

CONTROL=1 has the same stalls, but they end with the load.

## Cause

Cause (read, and shown by `failed_by_cause`): bench/load/stage.hpp, `last_deadline`, and `Courier::settle`, which counts these in `failed`.
