# Old joined machines that get other ids cannot keep their founding

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), who tried [the fix for two foundings](../../rules/foundings-share-only-the-record.md)
- Promises: R20
- Test: tests/cli/test_refounding.py
- Cost: to keep the old founding, the new one's agents must be stopped while those machines start

## How it showed, and its cause

They had the only saved state, and each exited with 8. The welcome had replaced its stored fleet file before the record was refused, so it could no longer run under its old id: 3 of 3.

## Fix

The welcome's record is judged before the file is written. The test failed without that.

The finder's script needed two changes. Its start without `--join` now runs on, and so is left out. And it starts the founders again with empty disks after the recovery, since a fetch waits for them. It then holds.
