# A confirmed request with no deadline hangs if its server restarts before the asker has looked

- Rank: 2
- State: fixed
- Found by: a developer (a model) by reading, and an independent tester (a model), messages and clients
- Promises: U4
- Test: `EndingWaits.ARequestFailsThoughItsReadersSuccessorWasQuick` in tests/sim/ending_waits_test.cpp
- Cost: about 12 bytes in each status of the urgent track

## How it showed

A server confirms a request and dies without a reply. Its successor opens within about half a second of that confirmation, or before the asker has made two more calls. Giving the request a deadline avoids it. The tester showed it with a first start, but it now takes none: the script's control hangs too.

## Cause

A status does not name the reader, so the asker takes the successor for it. [Guessing the other way](successors-reply-is-given-up.md) failed requests that were being answered.

## Fix

A reading now records where its reader began. Statuses and fates of the urgent track carry that and the reader, and the sender's contact keeps them. The reader alone would not do, since one status can tell of two readers' confirmations. The test has that case.

The old bound by time is still true, and stays for a contact that is folded before its worker looks. So the hang is left only where a worker has more urgent peers than places. The simulator missed it because all of its requests have deadlines.
