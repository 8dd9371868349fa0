# On a file system with no journal, a version that is saved after a failed sync is gone after a power loss

- Rank: 2
- State: fixed
- Found by: the model that fixed saved state, from a tester's lead
- Promises: S1, S26
- Test: `RealCopies.AFailedWriteGivesUpTheBlocksThatItAdded` in tests/runtime/copy_file_test.cpp
- Cost: none

## How it showed

One real agent ran on ext4 with no journal, on a device that failed every write but those of copies for 0.3 s. A publish in that time was saved at the retry. After a power loss and `e2fsck`, `fetch` said `empty`. It took a `copies` file of more than four extents, whose map then has a block of its own. With a journal the version was never called saved.

## Cause

The failed sync lost the write of that map. The retry wrote to the same blocks, which the kernel had mapped already, so the map was not written again and the sync succeeded.

## Fix

After a failure the file is cut back to its last synced length, so the retry maps its blocks anew. The staged case lost the version in 2 runs of 2 before, and in none of 4 since. The test fails with that cut taken out. It shows only the cut, since the loss needs a loop device and a power loss.
