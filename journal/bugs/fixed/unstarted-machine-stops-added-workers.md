# In a fleet that once ran 0.4.0, a machine that was added and never started stops every worker added later from saving

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), whose part was the record
- Promises: V1, R19
- Test: `UpgradedRecord.AsksNoMachineThatRetiredWithoutEverStarting`
- Cost: a worker that is added before the retirement still waits for that machine, or its write-off

## How it showed, and its cause

**Takes** Plain use: `fleet add machine` by mistake, `fleet retire machine`, and later `fleet add worker` on another machine.

**Promise** V1: the upgrade "asks every machine once". R19: retiring a dead machine is enough if other copies cover all.

**Seen** With all five machines in service running, `publish` exits with 5: "the machines that keep this state cannot be read ... (m5)". 2 of 2. The control adds no machine.

**Cause** (read) `make(AddMachine)` (record/changes.cpp) sets `may_have_ownerless` on each machine of a file for as long as `is_upgraded`, which is for ever, and a retirement does not clear it. This is apart from `upgrade-never-ends-for-added-workers`: the script goes by way of 0127566e to avoid that one, and calling `note_ownerless` will not mend this.

## Fix

[An upgrade asks the disks](../../rules/an-upgrade-asks-the-disks.md). A machine that retires without ever having had a life is asked no more, unless a set is scattered just then. The finder's script holds. The test was not run without the fix.
