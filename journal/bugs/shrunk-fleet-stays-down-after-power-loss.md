# A fleet of three that has shrunk to two opens no worker after a power loss, though every machine is back

- Rank: 2
- State: impossible
- Found by: an independent tester (a model), whose part was the core
- Promises: S15, R13, R2
- Test: tests/bugs/shrunk-fleet-stays-down-after-power-loss.sh, expected to fail. `test_a_backup_from_when_the_fleet_had_shrunk_to_one_is_not_sure` in tests/cli/test_record_past.py shows the other side
- Cost: none

## How it showed, and its cause

**Takes** An ordinary fault: `hearsay leave` on one of three, default settings, and later a power loss. Nobody set `joinable`, and `leave` gives no warning.

**Promise** S15: after a power loss of all, saves "need no operator if all return". R13: "A fleet can shrink so to any size". R2: restarts in place go on.

**Seen** No `open` in 40 s. In another run, 3 of 3 power losses each needed `fleet recover`, which lost nothing. Control (no leave): opens, fetches and saves.

**Cause** (read) The files still list three, so `Fleet::is_joinable` holds. `Keeper::referees` leaves out the one that left, so `awaits_recovery` is true, and `RecordCarrier::is_in_doubt` withholds the era.

## Fix

None while the files are joinable. These machines have the files, disks and silence of [backups from that time](fixed/backup-from-scale-in-denies-saved-state.md) in a fleet that has grown since, which must not answer. Opening workers with only the fetches unsure was [a bug too](fixed/founder-in-doubt-opens-workers.md). The agent's log now also says that `joinable = false` ends the wait for good.
