# In a fleet that was ever upgraded from 0.4.0, an added worker needs every machine of that time, even one that has retired

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), whose part was the record
- Promises: V1, R19
- Test: `UpgradedRecord.AsksAMachineThatAFileAddsUntilItHasSettled` covers only the record's half
- Cost: none

## How it showed, and its cause

**Takes** Plain use: upgrade, let every worker fetch and save, retire a machine and stop it when `--safe-to-stop` says yes, then `fleet add worker`. With DOWN=1 the machine is merely down.

**Promise** V1: the upgrade "asks every machine once". R19: a retired machine hands on its copies, and is then safe to stop.

**Seen** `publish` exits with 5 and `fetch` with 4: "the machines that keep this state cannot be read ... (m5)", with all five machines in service running. `health` names no obstacle. The control (founded by this release) passes.

**Cause** (read) Nothing calls `RecordService::note_ownerless`, so in `Past::settle` `has_told_all` stays false on every disk that 0.4.0 used, and `may_have_ownerless` is never cleared. Each later `AddWorker` of a file then gets a scattered set, and `call_ownerless_keepers` puts retired machines in it too. Outside record/, nothing reads `has_past`, `RecordedWorker::owner`, `needs_third_disk`, `is_dismissed` or `witnesses_in_the_way` either.

## Fix

[An upgrade asks the disks](../../rules/an-upgrade-asks-the-disks.md). The record's half was merged before the store's, which now tells of its ownerless copies after its scan. The finder's script holds. The test was not run without the fix.
