# Logs that keep being rewritten starve a larger commit, or its repair

- Rank: 2
- State: open
- Found by: an independent tester (a model)
- Test: tests/bugs/busy-logs-starve-a-larger-commit.sh, expected to fail, which CI does not run
- Cost: none

## How it shows

Promise (promises.md 7, J10): overload costs time, and everyone gets a share. After a keeper's loss, saves wait for one copy of the log.

Steps, with no fault: three machines with links of 100 Mbit/s. Three workers on m0 each rewrite a log of 8 MiB, wait for the save, and do it
again. A fourth commits 30 MiB once, which takes 5 s alone and 20 s with a quarter of the link. It is not saved in 90 s, while the others
save dozens of times, and is saved as soon as they stop. `health` exits with 0.
With REPAIR=1 the 30 MiB were saved before, and a keeper's disk is replaced: that log stays short of a copy, and its small commits wait.

## Cause

Cause (read): LogGate::pull_for_all (src/protocol/state/log_gate.cpp) serves the head that lacks least, and returns after the first that
lacks much. Nothing ages. LogProgress reports progress with any log for all that wait, so no timeout or warning ever comes.

CONTROL=1: the three rewrite 40 MiB each, so the link is as full but the fourth's commit is the smallest.
