# After a power loss just behind a worker's first save, `fleet recover` lets an old disk bury that save

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), whose part was the operator's tools
- Promises: S1, S2
- Test: `ADiskStaysOutThoughTheRecordShowsNoSave` in tests/record/recoveries_test.cpp
- Cost: an old disk on which a worker had moved stays out even if nothing has been saved since. To keep its state instead, recover on that machine

## How it showed, and its cause

The entry with the worker's first set was on the disks only as votes, so the recovered record lacked it. The guard took "no set on record" for "nothing saved", and let the disk in: 5 of 5.

## Fix

The guard goes by moves alone. The test failed without the fix, and the finder's script holds with it. It replaces `ADiskComesBackIfNothingIsSavedYet`, which demanded the unsafe guess.

Recovering from the machine's own vote would have mended this script, but not a recovery on a machine that had no such vote.
