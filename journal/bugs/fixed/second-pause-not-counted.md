# A second hypervisor's pause during which the neighbours reboot is never counted

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), fixes to the answers
- Promises: M36, L1
- Test: `ASecondOneWithBootsIsCountedToo` in tests/sim/hidden_pause_test.cpp
- Cost: none

## How it showed

After the second pause of 10 s, 20 messages with 9 s to live were handed over 13.5 s old.

## Cause

The fix of [pause-outlives-neighbours](pause-outlives-neighbours.md) read the neighbour's wall clock before the first pause was made up, so the offset kept that pause in it.

## Fix

Offsets that were read since waking are lowered by the time that is made up.
