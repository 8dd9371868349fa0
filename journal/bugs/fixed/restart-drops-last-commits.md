# On a slow disk, a clean restart drops last commits that nobody waited for

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), on real programs
- Test: `SlowSyncs.*` in tests/sim/last_commits_test.cpp
- Cost: a successor or a move waits up to 4 s for a hung disk, where it waited 1 s. A closed worker's ring keeps its 1 MiB while the disk is full

## How it showed

Eight workers on a disk with syncs of 50 ms made three commits each, and closed cleanly. Their successors lacked all three, and nothing told of it.

## The cause

On [the false hang](busy-logs-pass-for-hung-disk.md) the gate gave their heads up. Any trouble freed the ring of a closed worker, with its pages unwritten, even if no successor was waiting.

## The fix

Besides the verdict by one sync:

- A closed worker's ring stays for as long as its mailbox has a commit that is neither taken nor given up. That is given up only for a successor or a move, so a disk that is full for a while loses nothing.
- Only this disk can take such a commit, so the gate waits four seconds for one step, where another member is passed over after one.
- Giving one up is logged.
