# The simulator calls an unknown `unheard_for` too long, though a wall clock's gain lies within the age that it would allow

- Rank: 3
- State: fixed
- Found by: the simulator, with seed 91002670 on ed01f921
- Promises: A16
- Test: the check `stale freshest` in tests/sim/checks/audit.cpp, which was wrong
- Cost: none

## How it showed, and its cause

`c10 has w36 unheard for 9223372036.855 s, and it is 1.135 s`. Every machine had the age as 1.15 to 1.16 s, which the check allows. A neighbour of c10 had booted with a gain 1.1601 s before, and c10's bound was 1.1606 s. An age that reaches back past such a gain is documented as unknown.

The check had that excuse, but asked it of 1.151 s, without the slack that it gives to the age itself.

## Fix

The excuse and the limit use one bound. The product is unchanged.
