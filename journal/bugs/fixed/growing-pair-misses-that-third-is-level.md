# A pair that is about to grow decides nothing after a blackout, if the third machine gets the record before a witness does

- Rank: 2
- State: fixed
- Found by: the simulator, at seed 770474
- Promises: R1, S6
- Test: `GrowingPair` in tests/record/growth_test.cpp
- Cost: none

## How it showed

On ed01f921: `no progress: at 19.696461, a change of the fleet is not complete`. All three machines ran and heard each other, yet the agents said that too few witnesses could vote. That seed had lost several disks, but one witness that is an entry behind is enough.

## Cause

After a boot, one of two witnesses votes only once each other machine among its file's first three has told of the very same record: otherwise the fleet may have grown without it. `Spreading` forgot what it had been told whenever its own entry changed. A machine tells only when its entry changes or a link opens. So one that had the record first was never known to be level, and no entry could come to make it tell again.

## Fix

When its entry changes, an agent keeps what its open links last told. With that change alone the seed runs alike until m1 gets the first bid, which it now answers.
