# A witness that leaves while two others are dead never finishes, and the dead ones are then never replaced

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), whose part was the record and membership
- Promises: R13, R14, R3
- Test: `TheDeadAreReplacedWhileAWitnessWaitsToLeave` in tests/record/stalls_test.cpp
- Cost: none

## How it showed, and its cause

**Takes** Two ordinary faults and plain use: two witnesses of five are down, and a third leaves within the minute before they would be replaced.

**Promise** R13: "`leave` hands on the machine's sets and seat and removes it". R14: it refuses if too few others are heard. R3: the fleet fills its seats by itself.

**Seen** Among eight machines, `leave` times out after 100 s, and the dead m3 and m4 still have their seats: 3 of 3. If it waits until they are replaced, which takes a minute, it succeeds: 2 of 2.

**Cause** (read) `Seats::next_change` (src/protocol/record/seats.cpp) considers only `worst_witness()`, which ranks a retired witness before a gone one. `can_spare` refuses the retired one, since only two would be left. The dead ones, which could be spared, are never tried.

## Fix

If a retired witness cannot be spared yet, the next worst is considered. The dead still get their minute. The test failed without the fix, and the finder's script holds with it.
