# A slow disk under several busy logs counts as hung, and nothing is saved

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), on real programs
- Test: `SlowSyncs.OfManyLogsAreNoHang` in tests/sim/last_commits_test.cpp
- Cost: a machine whose logs hang leaves the sets of published state too, since it is one disk

## How it showed

Eight workers committed four times a second, on a disk whose syncs took 150 ms. Nothing was saved, and the error said that the disk fails. Its agent had logged nothing.

## The cause

One job syncs up to 16 files in turn, and was timed whole against a second. So each job hung, and the gate gave up every head.

## The fix

`DiskWatch` gives one verdict for copies and logs, by the time since the disk last ended a step: one write, one sync or one entry of a listing. A job's new files share one sync of their folder. A hang of four seconds is logged.

The simulator gave a whole job one latency. Its disk can now sync files one after another.
