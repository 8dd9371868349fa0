# Until a fleet is finalized at level 9, a rolled-back branch, an emptied member and slow take-overs are not guarded against

- Rank: 1
- State: open
- Found by: the model that wrote those fixes
- Test: none
- Cost: run `hearsay fleet finalize`

## What is left

These fixes need what an agent of level 8 could not read, so they hold only from level 9.

| Fix | Below level 9 | At any level |
|---|---|---|
| [Seams](../rules/two-histories-share-only-the-record.md) | Two branches go on answering each other | A branch gives way unnoticed after 32 later blackouts |
| [An emptied member](fixed/write-off-misses-emptied-member.md) counts as lost at a write-off | It counts as a copy | So does one that is restored from a backup, or emptied before a recovery or after the write-offs |
| [Two write-offs at once](fixed/write-off-of-whole-set-deletes-state.md) cannot take a set's last copy | They can, at different agents | |
| [A granted stay](fixed/rival-take-overs-evict-each-other.md) counts as running | Only for 2 to 4 s | |

All but the last take three lost disks.
