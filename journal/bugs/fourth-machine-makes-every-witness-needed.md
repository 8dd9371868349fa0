# Once a fourth machine is added but not yet seated, the loss of one witness of three stops the record, saves and sure fetches

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), whose part was the record and membership
- Promises: R2, S5
- Test: `AListedFourthStandsInForAThirdThatDiesBeforeItStarts` in tests/record/growth_test.cpp
- Cost: until a file's fourth machine first starts, a power loss waits for it or its write-off, and a boot needs both other machines

## How it showed, and its cause

**Takes** One ordinary fault, between `fleet add machine` and that machine's first start. By reading, also after a join whose agent then fails to start.

**Promise** R2: "A change needs most witnesses". The growth itself was made with all three up. S5: a fetch is sure with most witnesses and a member that has not booted.

**Seen** 75 s after m3 started, `wait_for_copies` still says "too few witnesses are in reach", and `fetch` is unsure: 3 of 3. If m3 starts before m2 dies, all works: 2 of 2.

**Cause** (read) `are_enough` (src/protocol/record/quorum.cpp) wants three answers as soon as `machines_in_service` is over three, while there are still only three seats. The newcomer can be neither admitted nor seated without an entry.

## Fix

A fourth machine that a file adds is seated at once, and sidelined until it starts. The fleet is then one of four with a witness away, of which R2 and S15 are true. The test failed before, and the finder's script holds.

The fourth can stand in for a dead third only if a power loss waits for it. Letting two of three seat it later is unsafe: with m2 down, m0 and m1 seat m3 and save there, and then lose their disks. While m3 is away, those two and m2's old record confirm stale state.

A machine that joins by itself is not seated early. It starts within a second, or else has failed, and no power loss should wait for it. If a witness dies in that second, it must still be started or written off.
