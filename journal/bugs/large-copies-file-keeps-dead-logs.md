# Beside a busy publisher and 256 MiB of copies, dead files of logs stay until the disk is full

- Rank: 2
- State: open
- Found by: an independent tester (a model)
- Test: none yet
- Cost: none

## How it shows

Promise (docs/reference/operations.md: a disk with room for "four versions of each state, and twice `log_quota` for each log" is enough;
docs/internals/formats/log.md: a file that no head names goes).

Steps: three healthy machines whose syncs take 10 ms, with `max_state_bytes` of 1 MiB. 68 workers have published 1 MiB in each of four incarnations, and
one publishes without pause. Another keeps a log of 20 MiB under a quota of 64, and rewrites it 30 times. Each disk has 200 MiB for logs. On their
machine no dead file is deleted, so its disk fills, and the log is never saved again. CONTROL=1 has 50 such workers. Needs libfuse3-dev.

## Cause

Cause (read): once `copies` has over Inventory::kBlocks (256 MiB), Store::release makes a blanking due for every version that is replaced. So
`is_blanking` is always true beside a busy publisher, and LogRemoval::tick, which waits for a moment when it is false, removes nothing.
