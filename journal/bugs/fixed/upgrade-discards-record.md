# The upgrade from 0127566e takes every `record` for damaged: joined workers' state is deleted, and moved workers' new saves are buried

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), whose part was the operator's tools
- Promises: V1, V3, R25
- Test: `test_a_record_of_the_first_format_opens_whole_with_its_open_vote` in tests/cli/test_record_past.py; `TheFirstGivesOneRecordByEntriesOrSnapshotAndKeepsItsVote`; `AnEntryOfTheFirstFormatKeepsItsLimits`
- Cost: record format 2

## How it showed, and its cause

**Takes** Plain use: stop a fleet of 0127566e, remove the run folders, start 124ef0a4.

**Promise** What a release stored opens whole in every later one. V1, V3, R25, and promise 8.

**Seen** Each agent logs "the file of the fleet record is damaged: starting without it", and the fleet is founded again. The joined worker `a` is no member, and its bytes are on 0 disks 5 s later. w0, which had moved by `join`, is back on m0: `publish` exits with 0, and a sure `fetch` then gives the version from BEFORE. 2 of 2. The control restarts the old release. A rolling restart in place (run once) also splits the fleet on "malformed record", and misreads the old shared memory (a phantom worker #33), since neither version was raised.

**Cause** (read) record/encoding.cpp added `levels_asked` to the snapshot, `asked` to `DeclareLevel`, and `last_era` to a worker with `moves` of 1,023, all still under format 1. `load_record_file` calls a frame with a GOOD checksum that it cannot decode "damaged", and `load_fleet_record` (node.cpp) then starts without it, and overwrites it.

## Fix

The new fields are in format 2, and format 1 is read as 0127566e wrote it. 124ef0a4 had also changed what two changes mean: which ids are spare, and how far `moves` may rise. So an entry carries its format, and is applied by that format's rules. Every field that format 1 lacks is a function of those that it has, or two disks with snapshots of different entries would come to different records.

The first test runs on folders that 0127566e wrote, killed while a join was on all four disks only as a vote. It failed without the fix, and the finder's script holds with it.
