# A slow, busy disk makes reads of its quiet logs crawl

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), on real programs
- Test: `SlowSyncs.OfBusyLogsMakeNoReadOfAQuietOneCrawl` in tests/sim/last_commits_test.cpp
- Cost: a read waits for one job of that disk every 30 s

## How it showed

Beside eight busy logs on a disk with syncs of 200 ms, a quiet log of 32 MB took 14 s to read elsewhere, and minutes on that machine. Two healthy machines kept it too.

## The cause

It came with the fix of [busy-logs-pass-for-hung-disk](busy-logs-pass-for-hung-disk.md), and was in no release. Each read waits for a whole job of syncs. Such a job used to count as a hang, which sent the pull elsewhere.

## The fix

A source that took over 300 ms to begin an answer, this disk included, is asked last for 30 s. Having it refuse instead would stop the saves of commits that only it has.
