# The last machine of three, once the other two are written off, can never take a replacement, and trying stops its saves

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), whose part was the operator's tools
- Promises: R2, R11
- Test: `TheSurvivorOfThreeUnseatsTheOthersThoughNewcomersWait` in tests/record/stalls_test.cpp
- Cost: the survivor is then a fleet of one, so with `joinable = true` it needs `fleet recover` after a boot

## How it showed, and its cause

**Takes** An ordinary fault: two of three machines are lost. The operator retires and writes off both (the survivor then saves alone), and adds replacements, by `agent --join` or by `fleet add machine` (`FILE=1`).

**Seen** The new agents are added to the record and then wait for good: "A majority of the witnesses must record its start. It waits for: m0, m1", both written off. A restart does not help. They now count as in service, so every save on the survivor times out. 6 of 6 by `--join`, 1 of 1 by file. With `fleet recover` first: 3 of 3 start.

**Cause** (read) The two written-off witnesses keep their seats: `Seats::can_spare` asks `2 * named > rest`, which is 2 > 2. `are_enough` lets the record change all the same, but the majority of `Reservation` (epochs/reservation.cpp:337) excepts only the survivor itself, so no other machine gets an era, is admitted, or can be seated. `status` and `fleet show` hide the two seats.

## Fix

A witness that is written off gives up its seat if those that are left are no majority, and all of them are named and have synced the record. It gave no vote, so no quorum loses anything. Unseating every written-off witness at once was not done: two of three would then wait after a boot for a successor that has never started. The finder's script holds.
