# Once a fourth machine is added but not yet seated, the loss of one witness of three stops the record, saves and sure fetches

- Rank: 2
- State: given up
- Found by: an independent tester (a model), whose part was the record and membership
- Promises: R2, S5
- Test: `Model.record.NeedsThreeForEveryAnswer` shows why two are not enough
- Cost: none

## How it showed, and its cause

**Takes** One ordinary fault, between `fleet add machine` and that machine's first start. By reading, also after a join whose agent then fails to start.

**Promise** R2: "A change needs most witnesses". The growth itself was made with all three up. S5: a fetch is sure with most witnesses and a member that has not booted.

**Seen** 75 s after m3 started, `wait_for_copies` still says "too few witnesses are in reach", and `fetch` is unsure: 3 of 3. If m3 starts before m2 dies, all works: 2 of 2.

**Cause** (read) `are_enough` (src/protocol/record/quorum.cpp) wants three answers as soon as `machines_in_service` is over three, while there are still only three seats. The newcomer can be neither admitted nor seated without an entry.

## Fix

None. Two ways were worked through, and neither was built.

| Option | Why not |
|---|---|
| Two of three may seat the fourth | With m2 down, m0 and m1 seat m3 and save there. Both then lose their disks. While m3 is away, those two and m2's old record are all the witnesses that m2 knows, and confirm stale state |
| Seat the fourth as it is added, and sideline it | That is safe, and would pass the script. But until it first starts, a power loss of the three would wait for it, and a boot would need both others. A failed join would bring that about too |

The fourth can stand in for a dead third only if a power loss waits for it. Writing off the dead machine ends the wait.
