# In the default memory, a stalled machine with twice the usual traffic falls ever further behind

- Rank: 3
- State: open
- Found by: an independent tester (a model)
- Test: tests/bugs/hot-machine-never-catches-up.sh, expected to fail, which CI does not run
- Cost: none

## How it shows

Promise 7 (I4, I14). In the job's own fleet, 499 machines of 8 workers in the default memory, a stalled machine with twice the usual
traffic takes in 90 to 96% of it and falls ever further behind, as machine 127 did. With the same share of CPU
in 512 MiB it takes in everything, at a fifth of the wait. With a fifth less CPU than that, both fall behind.

Steps: as in reassembly-pool-resends-at-8000.sh, with 8 workers at 4,000 messages a second. CONTROL=1 gives both runs 512 MiB.

## Cause

Cause (traced): the same pool. `Reassembly::spare_bytes` is 0.78 MB in this plan, and the stalls nearly fill it.
6 MB more for reassembly alone makes the machine keep up.
