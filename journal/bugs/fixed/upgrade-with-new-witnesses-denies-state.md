# An upgrade whose marked witnesses all have empty disks takes the fleet for new, and deletes what 0.4.0 saved on the others

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), whose part was the operator's tools
- Promises: V1, S1, S2
- Test: `AnUpgradeIsKnownThoughEveryWitnessIsNew` in tests/record/recoveries_test.cpp
- Cost: unless the file says `upgraded = false`, the first entry also needs its first three machines

## How it showed, and its cause

**Takes** A rare combination: new machines are marked as witnesses in the upgrade's file, and the one or two old ones that stay marked get new disks. `fleet check --after` passes that file.

**Promise** V1: "state folders stay, with their saved state. The upgrade asks every machine once". S1 and S2.

**Seen** Three machines become five, with witnesses m0 (new disk), m3 and m4. `fetch w0` exits with 1, and m1 and m2 drop their copies: 2 of 2. The control keeps three.

**Cause** (read) `Proposer::founding` scatters the sets only if a founder votes `has_strays`, and `founders_for` has only witnesses and lower ids. So each set has term 0, and `Dropping::is_needless` frees every copy that is off its worker's machine. Any worker that the same file moves should lose its state too.

## Fix

[An upgrade asks the disks](../../rules/an-upgrade-asks-the-disks.md). The test failed without the fix, and the finder's script holds with it. The first form of this made [new fleets wait too](absent-non-witness-stops-founding.md).
