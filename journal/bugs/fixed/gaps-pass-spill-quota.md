# A queue's gaps grew on disk without bound, past `spill_quota`

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), core
- Promises: B5
- Test: `KeptFates.BehindOneUnsettledMessageDoNotStopTheirChannel` in tests/sim/kept_fates_test.cpp
- Cost: none, since gaps [no longer go to disk](../../tables-of-outcomes.md)

## How it showed

With a quota of 1 MiB and every other message expiring, the archive passed 3 MiB within seconds. One unconfirmed message kept it from draining at all.

## Cause

Nothing counted the archive, and nothing slowed its senders.

## Fix

The archive counts against the quota. Past its half, the queue takes nothing from senders that have more than a page of gaps, and others go on.

The first version could close a channel for good: a sender that had given its messages up in a cut never asked about their gaps, so they stayed. It now asks whenever it is granted no room on a channel that has had drops (`ThatNobodyWantsDoNotCloseTheirChannel`).
