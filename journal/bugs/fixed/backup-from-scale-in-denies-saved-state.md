# One disk restored from a time when the fleet had scaled in to one gives an old version as sure, though its file lists three machines

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), whose part was disks and power loss
- Promises: S2
- Test: `test_a_backup_from_when_the_fleet_had_shrunk_to_one_is_not_sure` in tests/cli/test_record_past.py
- Cost: [a joinable fleet that has shrunk below three waits after a power loss](../shrunk-fleet-stays-down-after-power-loss.md)

## How it showed, and its cause

**Takes** A rare combination: a scale-in to one, a backup, a scale-out, and a restore that starts cut off or before the others.

**Promise** S2. The exception and the known issue are for "a machine whose file lists fewer than three", and their way round is "Found the fleet with three". This fleet was founded with three.

**Seen** After `new` was saved in a fleet of five, the restored machine gives `old`, sure: 3 of 3 runs. The control (a backup from before the scale-in): 0 of 1.

**Cause** (read; it predicted the run) `Keeper::unmet_founders` leaves out the file's machines that the old record has as retired. So `may_be_a_branch` ends after `founding_wait`, and the lone witness admits itself. src/protocol/record/README.md knows that "an old disk can bring back the time when a fleet was that small", but the manual does not.

## Fix

124ef0a4 had fixed it: with a joinable file, one or two witnesses that have all booted wait for the others or for `fleet recover`. The finder's script holds, and the test fails on 0127566e.
