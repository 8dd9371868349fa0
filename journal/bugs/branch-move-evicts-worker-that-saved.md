# A move from an overruled branch is made again, and evicts a worker that has saved since the recovery

- Rank: 3
- State: open
- Found by: an independent tester (a model)
- Test: tests/bugs/branch-move-evicts-worker-that-saved.sh, expected to fail
- Cost: move the worker back

## How it shows

Six machines are backed up. A seventh joins, a worker moves there and saves, and it goes off. The six are restored, make some entries, and are recovered. The worker saves and runs on. When the seventh returns, the worker is moved there. Its state was kept.

## Cause

By reading, `Evidence::lacks` compares only entry numbers within a lineage. The restored branch has used the move's number, so the move does not count as lost. It should also count every entry after the last common [seam](../rules/two-histories-share-only-the-record.md).
