# A new fleet saves nothing and takes no join while one machine that is no witness has not started

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), whose part was the record
- Promises: R2
- Test: `AFleetThatIsKnownToBeNewWaitsOnlyForItsWitnesses` in tests/record/stalls_test.cpp; `test_a_new_file_says_so_where_that_spares_a_wait_and_edits_keep_it` in tests/cli/test_record_past.py
- Cost: a key in the fleet file. A file that an earlier `init` or a person wrote still waits, until it gets that key

## How it showed, and its cause

**Takes** Plain use: `init` with hosts listed zone by zone, which marks m0, m1, m3, m4 and m6, and m2 late or dead.

**Promise** R2, and docs/reference/operations.md: "A new or upgraded fleet's record begins once all of them [the witnesses] have started".

**Seen** Eight of nine run. No save in 30 s, and `join` fails with "the fleet cannot change until all its witnesses have started once". The control leaves out m8, and passes.

**Cause** (read) `electors_for` (record/quorum.cpp) adds the three oldest machines to those that must all vote for the first entry, also in a fleet that never ran.

## Fix

[An upgrade asks the disks](../../rules/an-upgrade-asks-the-disks.md). The witnesses cannot tell a new fleet from an upgraded one whose only surviving old disk is the absent machine's. So `init` writes `upgraded = false` where the first three machines are not all witnesses. The finder's script holds. The tests use the new key, so they were not run without the fix.
