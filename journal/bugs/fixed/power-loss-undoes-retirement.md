# After a power loss, a worker whose retirement was confirmed opens again under its void id, and takes messages

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), whose part was disks and power loss
- Promises: R8, R9
- Test: `BeforeABlackout.AConfirmedRetirementLasts`
- Cost: a retirement takes one more entry, about 20 ms

## How it showed, and its cause

**Takes** An ordinary fault: with four machines or more, a power loss or an orderly stop of all within 200 ms of the retirement, and one witness that boots later than the rest.

**Promise** R8: "Its id is void for good". R9: a send to an old id fails with `unknown_worker`.

**Seen** `close` succeeded. After the boot, `join` gives the old id, a message to it is `delivered`, and a fetch has the deleted state (unsure): 4 of 5 runs, and 1 of 1 with `ORDERLY=1` (SIGTERM, no write lost). The control (a second later): 0 of 1.

**Cause** (read; it predicted the run) A change is confirmed when most witnesses have synced their vote. The entry itself waits for `store_gap` in `RecordFile::update`, also at an orderly stop. After a boot of all, a vote comes back into force only with every witness.

## Fix

[One more entry](../../rules/one-more-entry.md) comes before the ruling. An earlier fix, that a stopping agent writes the entries that were waiting, had mended only the orderly stop.
