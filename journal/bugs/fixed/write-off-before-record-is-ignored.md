# In an upgrade with a dead witness, `fleet write-off` says "taken it up" but does nothing, unless it is run on the first witness

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), whose part was the operator's tools
- Promises: R1, S6, L12
- Test: `AWriteOffOnAnyFounderLetsTheFirstEntryBeMade` in tests/record/stalls_test.cpp
- Cost: none

## How it showed, and its cause

**Takes** An ordinary fault: a witness does not come back in the upgrade from 0.4 (or in a new fleet, or after the loss of every disk).

**Promise** R1: "An edit need reach only one machine". S6: "Each obstacle has a listed cure". L12: an edit "says whether it was taken up".

**Seen** After `retire machine` and `write-off` on m1, each of which printed "The running fleet has taken it up", `fetch` exits with 4 for 30 s and `publish` with 5: 2 of 2, and twice among seven machines. On m0 the same edits work, and so does copying the file to all.

**Cause** (read) With no record, only the first witness leads (`Keeper::leads`), and it waits for the founders of its own file (`founders_for`). Nothing carries another machine's edit to it. `say_what_follows` compares with the local agent, whose fleet in force is then its own file.

## Fix

A machine whose file has a write-off also leads the founding, once it has run for a second. The test failed without the fix, and the finder's script holds with it. By reading, a file of three must still be given to both that are left, since a voter wants three founders in reach.
