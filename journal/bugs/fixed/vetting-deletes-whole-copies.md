# The vetting of copies deleted every whole copy of a confirmed version, once the records beside them were damaged

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), before any release had it
- Promises: S1, S2
- Test: `MovedAmongNine.AWholeSetThatLosesItsRecordsKeepsItsCopiesThoughItBootsTwiceUnheard` and `RecordsThatHaveAllLostAMoveDeleteNoSaveFromAfterIt`
- Cost: [old copies that are put back alone](unnamed-or-lost-stay-copies-bury-saves.md) then buried saves, as they did at 3cb2bf44

## How it showed

Both cases damage more disks than promise 8 allows, but 3cb2bf44 gave the right version.

| Case | Cause | Now |
|---|---|---|
| Every witness's record lost a move | Any save in this lineage counted against the copy, even one from before the move | Only a save since a recovery does |
| A set's members lost their records, and booted twice before they met the witnesses | The first boot overwrote the one proof that the copies were of this history | The new record's file keeps that boot until there is a record, which then stands for the copies at once |

[A third case](disks-without-both-records-free-copies.md) was fixed later.
