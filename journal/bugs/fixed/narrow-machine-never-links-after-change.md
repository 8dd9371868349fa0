# A machine on a narrow link never gets a link again once it has missed one change of a large fleet

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), whose part was links and large fleets
- Promises: I4, I6, M10
- Test: `LinksAtOnceThoughItMissedOneChangeOfALargeFleet` in tests/sim/narrow_machine_test.cpp
- Cost: one more round trip in a greeting, where the names of over 256 machines and workers differ

## How it showed, and its cause

**Takes** an ordinary fault: a narrow link, and an agent restart during which any worker joins. By reading, a cut of 3 s does the same.

**Promise** 7 (I4): "With too little network or CPU no message fails". I6: a link counts "while any bytes pass each way"; only a round trip over 2.5 s or dropped large packets excuse it. M10: a restart within the timeout fails nothing.

**Seen** 4,000 ids, 16 machines, 500 kbit/s with a queue of 100 ms: 61 s after the restart it hears only itself, has sent 6 MB, and all 12 messages to it have failed: 3 of 3. The same with 16,000 ids, 8 machines and 1 Mbit/s. Control, where the worker joins before the restart: delivered within 3 s, 3 of 3 over both shapes. 4,000 ids at 1 Mbit/s got through in 1.9 s.

**Cause** (read; fits the bytes) If the digests differ, `Links::handle_hello` has both ends send `put_names`: 8 or 9 bytes for every worker id, on every link at once. `Links::tick` closes a link that is not open after `kStageTimeout` (2.5 s), however well bytes flow, and the next dial starts from nothing. The record, which would make the digests equal, comes only over an open link. The rate needed grows with ids times links.

## Fix

The stage in which names are compared is timed from the last byte heard. That alone gave the machine its links after 7.9 s, but a message still failed, since all names crossed every link at once.

So greetings compare a large fleet's names by blocks, and send only those that differ. Comparing none between records of one lineage would have needed another way to pass on moves.

Without the blocks the test fails, and the finder's script has its first message delivered after 9.2 s, with one failed. With them that took 2.8 s, and none failed.
