# `make build` fails on a busy machine, since the training's witnesses finish before its last machine starts

- Rank: 3
- State: fixed
- Found by: CI's `trained` step, on a host with a load of 200
- Promises: the training "judges no time, so a small or busy machine only makes a coarser profile"
- Test: CI's `trained` step runs the training. The race was staged by hand, as below
- Cost: none

## How it showed

`hearsay-training` failed after five minutes with "the agent of machine m11 is waiting for witnesses: m1, m2, m3".

## Cause

Each machine ran its load for six seconds from its own start, and then stopped its agent. One that started later than that had no witnesses left. In the second fleet, likewise, one agent could stop before its last message had arrived.

## Fix

The machines meet twice, through a pipe: when their workers are open, and when their work is done. A machine that dies counts as arrived, so a failure holds nobody there.

To stage it, stop the twelfth child with SIGSTOP as soon as it exists, and let it go on 45 s later. The old program failed with the same words, and the new one exited with 0.
