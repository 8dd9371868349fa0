# A restarted agent whose record is behind vouches for a reused column with an empty stock

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), disks and power loss
- Promises: S1, S2, S15
- Test: `KeptCopies.AMemberWhoseRecordLacksTheOwnerDoesNotVouchForIt`
- Cost: eight bytes in each question about state

## How it showed

A member's agent restarted before a join had reached its `record`, while the other two members were away. Fetches said surely `empty`, and 4 of 4 saved states were then deleted from every disk.

## Cause

Its record had the column's last owner, so the scan set the copies aside. Its marks were still whole, and a question named only a column. A change of set took that one answer as enough, and made a set of nothing.

## Fix

A question names its owner, and a machine that has another in the column says that it cannot tell. [A copy goes only on evidence](../../rules/a-copy-goes-on-evidence.md).

The first versions of the test put an old `record` back on the disk, and passed without the fix: an agent notices that, and begins a new life. The entry must never have been written.
