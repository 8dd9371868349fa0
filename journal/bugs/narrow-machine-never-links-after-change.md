# A machine on a narrow link never gets a link again once it has missed one change of a large fleet

- Rank: 2
- State: open
- Found by: an independent tester (a model), whose part was links and large fleets
- Promises: I4, I6, M10
- Test: none in the project's suite
- Cost: none

## How it showed, and its cause

**Takes** an ordinary fault: a narrow link, and an agent restart during which any worker joins. By reading, a cut of 3 s does the same.

**Promise** 7 (I4): "With too little network or CPU no message fails". I6: a link counts "while any bytes pass each way"; only a round trip over 2.5 s or dropped large packets excuse it. M10: a restart within the timeout fails nothing.

**Seen** 4,000 ids, 16 machines, 500 kbit/s with a queue of 100 ms: 61 s after the restart it hears only itself, has sent 6 MB, and all 12 messages to it have failed: 3 of 3. The same with 16,000 ids, 8 machines and 1 Mbit/s. Control, where the worker joins before the restart: delivered within 3 s, 3 of 3 over both shapes. 4,000 ids at 1 Mbit/s got through in 1.9 s.

**Cause** (read; fits the bytes) If the digests differ, `Links::handle_hello` has both ends send `put_names`: 8 or 9 bytes for every worker id, on every link at once. `Links::tick` closes a link that is not open after `kStageTimeout` (2.5 s), however well bytes flow, and the next dial starts from nothing. The record, which would make the digests equal, comes only over an open link. The rate needed grows with ids times links.

## Fix

Half of it. The stage in which names are compared is now timed from the last byte heard, so the machine does get its links: in the finder's script, 7.9 s after the restart, where it had none after 61 s. But one message still fails meanwhile, since all names still cross every link at once.

Left to try: compare no names between agents whose records have one lineage. That needs the lineage in the greeting, and another way to pass on moves and the workers that only a file has.

Greetings now compare a large fleet's names by blocks, and tests/sim/narrow_machine_test.cpp passes. This stays open until that test has been seen to fail without the change.
