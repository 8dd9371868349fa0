# A lone machine opens no worker after a reboot, once a second machine has been added but not yet started

- Rank: 2
- State: impossible
- Found by: an independent tester (a model), whose part was the core
- Promises: R2, R3
- Test: tests/bugs/added-machine-stops-lone-boot.sh, expected to fail. `OutgrownBackup.DeniesNothingWhileItsFileListsTheOthers` shows the other side
- Cost: none

## How it showed, and its cause

**Takes** An ordinary fault: `fleet add machine` in a fleet of one, and a reboot before the new machine runs.

**Promise** R2: "messages, answers and restarts in place go on". R3: a booting machine needs a majority of the witnesses, and m0 is the only one.

**Seen** No `open` in 40 s, and 2 of 2 boots in another run. The error names no machine. Control (none added): a message passes.

**Cause** (read) `Keeper::doubts_fleets_size` holds while `unmet_founders` has m1, and that now withholds the era, where it used to hold up only the record.

## Fix

None for the wait. The disk and file are those of a backup from that moment, in a fleet whose second machine has since started and added others.
