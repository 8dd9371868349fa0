# A far or slow machine never gets back into the fleet after a cut, if a joined worker retired meanwhile

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), whose part was other systems' reports
- Promises: I6, B15
- Test: `AFarMachineThatHasMissedARestOfIdsGetsAWholeRecord` in tests/sim/record_test.cpp
- Cost: none

## How it showed, and its cause

**Takes** An ordinary fault: a cut of 20 s, in which one id is freed and 128 KiB of entries are made. Its record must take over 2.5 s to pull, at 16 KiB a round trip.

**Promise** I6: "A link counts while any bytes pass each way"; only a path that "takes over 2.5 s gives no new link". B15.

**Seen** 60 s after the heal it hears 1 of 5 machines and still has entry 1. A record of 179 KB at a round trip of 250 ms: 3 of 3; at 512 kbit/s: 1 of 1; 4,000 live workers at 160 ms: 1 of 1. Without the one retirement it is back in 3 to 7 s: 4 of 4. 179 KB at 160 ms passes.

**Cause** (read) After a `RestIds`, `Links::handle_hello` estranges a peer that lacks it, and `Links`' tick closes an estranged link after `kStageTimeout`, however much it carries. `Spreading::pull` drops `incoming_` with each new link, so the snapshot starts from 0 for ever.

## Fix

The life of an errand or an estranged link counts from the last piece of a snapshot that crossed it. Entries do not prolong it, or a busy record would keep an estranged link from ever being dialled again. The test failed without the fix, and the finder's script holds with it. A joiner still has 10 s for its first record.
