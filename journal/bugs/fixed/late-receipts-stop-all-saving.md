# Once a keeper's receipts take over 2 s, a busy publisher saves nothing

- Rank: 2
- State: fixed
- Found by: an independent tester (a model)
- Test: `FarKeepers.SaveThoughEachReceiptComesAfterARetry` in tests/sim/fair_shares_test.cpp
- Cost: none

## How it shows

Promise 7 and 8 (I4, S3; state.md: a save "takes a round trip and a sync on three disks"; limits.md allows round trips to 2.5 s).
Once a keeper's receipts take over 2 s, a worker that keeps publishing has nothing saved for as long as that lasts, though
every keeper answers every time. On a machine that is behind, receipts do take that long: see
behind-machine-starves-saves.sh. Here a long wire makes them late, so that it shows each time.

Steps: three machines, of which two are across a wire with a round trip of 2.2 s. A worker on the near one publishes, waits for
the copies, and publishes again, for 45 s. Every save must take under 20 s. CONTROL=1 has a round trip of 1.8 s.
LOG=1 commits to a log instead.

## Cause

Cause (traced): src/protocol/state/saving.cpp. After `resend_after` (2 s), `Saving::next_for` sends an offer, and `put_queued` gives
the transfer a new `sent_at`. `on_receipt` ends the wait only if `asked_at == transfer->sent_at`. With receipts later than 2 s,
each answers an earlier offer than the last, so `is_awaited` stays set: offers go out every 2 s, and never another copy.
Ending the wait on a receipt for anything sent since the copy cures it, for logs too (CURE_B in trace-and-cures.patch).

## Fix

A retry no longer voids the answer to the try before it: a receipt for anything sent since the wait began ends it.
