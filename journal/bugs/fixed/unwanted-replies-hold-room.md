# Replies that nobody waits for keep out large replies to others

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), messages
- Promises: none by its letter, since promise 6 lets stuck channels keep out the largest messages
- Test: `Requesting.RepliesGiveUpTheirRoomOnceNobodyWaitsForThem` in tests/runtime/requests_test.cpp
- Cost: 16 KB in a worker that receives requests

## How it showed

Two askers stopped calling the library while replies of 64 KiB were owed to them. Seconds after their deadlines, their server still could not send such a reply to a third. Replies of 30,000 bytes passed, also with six such askers.

## Cause

A request expires at its deadline, but its reply never does. So it keeps its room in the small send buffer of the reply track.

## Fix

A worker keeps the deadlines of its last 512 requests, and a reply expires a second after its request. It does so only in the send buffer: one that has reached its asker's queue still counts, however late that looks. A reply to an older request does not expire.

That alone freed nothing, since outcomes come in order and the first replies lay unread. Nobody is told the fate of a reply, so those are now settled along with the one that expires.
