# After a power loss with one witness absent, a worker with 1,023 moves cannot restart in place

- Rank: 2
- State: given up
- Found by: an independent tester (a model), whose part was the core
- Promises: R2, R6
- Test: tests/bugs/late-worker-cannot-restart-in-place.sh, expected to fail
- Cost: none

## How it showed, and its cause

**Takes** A rare combination: 1,023 moves or reuses of the column, which a new name can inherit, and a boot while the record cannot change.

**Promise** R2: "restarts in place go on". R6: `join` "opens a local one with no witness".

**Seen** Four of five machines return. w5 opens, and w0 on the same machine does not in 30 s. Control (1,022 moves): both open.

**Cause** (read) `Resident::draw_number` needs an `ExtendStay` for the new era, and once most have booted together the record needs all witnesses.

## Fix

Granting a late stay a day of eras ahead was built, and undone. It mends the restart. But the next stay begins after those eras, and its machine must reserve as high. After nine moves, a bystander's numbers were six days ahead of the clock, which is the last floor of a machine that has lost its disk. Seed 56 of the first 60 with `--late-stays` and old disks then failed with `reused`, which breaks promise 3. It would also end a worker's moves at about 30,000.

The second attempt let the stay draw from its machine's new era with no entry, once most witnesses had voted for that era and none showed a later record. The script held. But the entry of a move can be on the absent witness and two disks that were rolled back. The old machine then started the worker above the numbers of its next stay, whose own restart fell below that. `ADoubtfulRecordGivesNoEraThatTheNextStayMayHave` in tests/sim/late_stays_test.cpp stages it, and failed with the change, so it was undone. Having the move ask for the old machine's floor would not help: that machine boots after the move.

So the numbers must lie within what the record gave before the power loss. They must also differ by the time of the boot, since the clock alone is a safeguard of promise 3. A bounded span cannot do that for an outage of any length. A span for a bounded outage, with coarse slots of time, could. It would bound the number of moves again, and was not built.
