# The scrub checks the page cache, not the disk, so most damaged copies are never found or replaced

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), state
- Promises: S23
- Test: `RealCopies.AReadGoesToTheDiskThoughTheCacheCannotBeDropped` in tests/runtime/copy_file_test.cpp
- Cost: Reads of copies always go to the disk

## How it showed

Of 12 copies with a damaged sector, 7 to 9 were still damaged after 30 s.

## Cause

The advice to drop a version's pages is ignored where they are part of a larger folio.

## Fix

Reads use `O_DIRECT`. Where the file system refuses that, the whole file's cache is dropped. The test failed before the fix and passes now, and the script and its control hold.
