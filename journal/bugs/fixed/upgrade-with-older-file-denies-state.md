# An upgrade that begins with an older fleet file denies, and then deletes, what 0.4.0 saved for the newer workers

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), whose part was the operator's tools
- Promises: V1, S1, S2
- Test: `test_a_worker_that_the_upgrades_file_lacked_keeps_its_state_without_its_machines_disk` in tests/cli/test_record_past.py; `UpgradedRecord` in tests/record/changes_test.cpp
- Cost: in an upgraded fleet, a worker that a file adds saves only once every machine that a file has added has started or is written off

## How it showed, and its cause

**Takes** A slip in the upgrade: the witnesses start with the file from before the last edit. That is still "all with the same fleet file", and the right one follows within seconds. The worker's own machine must be away then, as it is if the older file lacks it too.

**Promise** V1: "state folders stay, with their saved state". S1. S2: "`empty` means that no saved version exists".

**Seen** `fetch a` exits with 1 while m5 is away, and for good once m5 has a new disk: 2 of 2. The same slip under 0.4.0 gives 4, and then the state.

**Cause** (read) Only `FoundFleet` scatters sets. A later `AddWorker` gets term 0, "no state", since `may_have_a_past` in src/protocol/record/changes.cpp knows only recoveries. `Dropping::is_needless` then frees the copies off its machine. `Floors::load` passes over 0.4's odd entries, which could show that a file lacks machines.

## Fix

[An upgrade asks the disks](../../rules/an-upgrade-asks-the-disks.md). The first test failed without the fix, and the finder's script holds with it.
