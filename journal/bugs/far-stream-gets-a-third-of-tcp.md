# A stream over a round trip of 40 ms can get only a third of TCP's rate

- Rank: 3
- State: open
- Found by: an independent tester (a model)
- Test: tests/bugs/far-stream-gets-a-third-of-tcp.sh, expected to fail, which CI does not run
- Cost: none

## How it shows

One worker streams messages of 16 KiB to a quick reader, over a wire that has a round trip of 40 ms and loses nothing.

Expected: at least half the rate of a plain TCP connection over that wire. The manual names no such limit.

Seen: about 1 MiB in each round trip, which is a third. Four streams between the two machines share little more.
An `agent_memory` of 2 GiB doubles that, and nothing that was tried gives more. A `max_message_bytes` of 64 KiB cuts it to 256 KB.

## Cause

Likely cause: no window follows the round trip. A session gets a part of `stream_bytes` (`StreamMemory::offer`), up to `lane_bytes`, and a receiver grants only from its ring (room_grants.cpp).

CONTROL=1 gives the link a rate of 100 Mbit/s, at which the window is enough.
