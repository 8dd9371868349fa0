# Once every witness has lost a move with no recovery, a returning disk's copy can bury later saves if the worker is moved as often again

- Rank: 1
- State: open
- Found by: the model that fixed [the wider case](fixed/unnamed-or-lost-stay-copies-bury-saves.md)
- Promises: none. It takes more than two lost disks
- Test: `MoveLostByAll.ExpectedToFail_BuriesNoLaterSaveIfItIsMadeAgainFirst`
- Cost: after restoring the disks of most witnesses from backups, run `hearsay fleet recover` before any worker saves, and put back no file from before a new founding

## How it shows

Every witness's disk is rolled back past a move, while a disk with a copy from that stay is off. The worker resumes from an older version at its old home, and saves. Before that disk returns, the worker is moved again, and saves nothing yet. The old copy is now of the present stay, and so is the newest.

By reading, the same follows if the returning disk's own record has the move, which it then [makes again](../../src/protocol/record/README.md#past-the-limits). It does so too for a copy from before level 8 that is put back after a new founding.

## Cause

Nothing on any disk tells that copy from a version that the worker has published in its present stay, on a machine whose record lagged.

## What to try

A copy could name the entry that began its stay, with that entry's mark. The header has no room left for that, and a copy from before level 8 would still name none. To doubt every copy that is ahead of its own disk's record would need an operator after an ordinary power loss.
