# Machines that had joined propose nothing again after a recovery, so the workers that it lacked vanish and their saved state is deleted

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), whose part was the record and membership
- Promises: R21, S1, S2
- Test: `test_machines_that_had_joined_bring_back_what_a_recovery_lacked` in tests/cli/test_record_past.py
- Cost: record format 2

## How it showed, and its cause

**Takes** The documented recovery from a record that is behind, where the machines that come back (booted, with their disks) run `agent --join`.

**Promise** R21: "A machine that returns with a later record proposes again what a recovery lacked". Also S1 and S2.

**Seen** `fetch late` gives `unknown_worker`, and `empty` once it has joined again; no machine keeps a copy, and no log warns: 3 of 3. With the same three machines in the fleet file it gives `precious`: 2 of 2.

**Cause** (read; the logs lack "proposes them again") After a boot, `Joiner::join` (src/agent/joining.cpp) asks a member, and `load_fleet_record` (src/protocol/node.cpp) overwrites the stored record with the given one if its entry is higher. That bypasses `Keeper::replace`, the only caller of `lost_changes`. The machine is then admitted, `awaits_lost_changes` ends, and `drop_unclaimed` deletes the copies.

## Fix

[A disk keeps its past](../../rules/a-disk-keeps-its-past.md). A record that a member hands over is judged as a neighbour's would be, and the one that it supersedes is kept. The test failed without the fix, and the finder's script holds with it.
