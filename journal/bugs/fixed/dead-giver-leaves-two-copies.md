# A machine that dies while it hands a version on leaves it on two disks for good

- Rank: 3
- State: fixed
- Found by: the simulator, in seed 92000160 of ed01f921
- Promises: a published version is copied to three disks
- Test: `LastVersions.OneThatReachedOnlySomeMembersBeforeItsOldMachineDiedIsSpread`
- Cost: one more change of set, two seconds after one that never ended

## How it showed

A retired machine came back from behind a cut with a moved worker's last version, and was scrapped 40 ms later. Fetches gave that version from then on, with two copies. It had never been confirmed as saved.

## Cause

The old machine's change began with a rehearsal, which seals nothing. Two members got the version, and the third, which was the writer, did not. A member took a version for a surplus only if the term had ended or it had promised, so nobody had a reason to change the set.

## Fix

A member notes each version that it gets from any machine but its writer. If the term is the same two seconds later, and no intake is under way, it makes a change of its own. The seed passes, and fails on the commit before. An agent that restarts within those two seconds forgets this; the version is then spread by the next change.
