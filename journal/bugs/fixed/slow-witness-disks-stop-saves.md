# When the witnesses' syncs take 0.8 s, one change of a set takes a minute or more, and no obstacle is named

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), whose part was saved state
- Promises: S3, S12, R2, S6
- Test: `OnSlowDisksAnEntryTakesItsTwoSyncs` in tests/record/stalls_test.cpp
- Cost: a leader that dies is followed up to three syncs later, and at most 6 s

## How it showed, and its cause

**Takes** Slow storage on most witnesses, as with throttled volumes, though each is under the second that counts as slow.

**Promise** S3 and docs/reference/state.md: a save "takes a round trip and a sync". S12: "A slow machine holds up no save for over 3 s". R2: a change needs most witnesses, and all five answer. S6.

**Seen** A first save needs three syncs in a row. It took 0.5 s with syncs of 150 ms (the control), 4 s at 300, 8 s at 400 and 450, and 19 s at 600. At 800 ms it took 43 s once, and was not done after 60 s twice (3 of 3 over 20 s). Three slow witnesses of five, at 600 ms: 12 s. Two of three: 10 s.

**Cause** (read) Rival leaders. `Petitions::choose_leader` turns to the next witness after 0.5 s, and starts its doubling afresh whenever the proposal's 4 s are over. `Acceptor::is_left_waiting` makes every witness that has accepted a value propose after 0.5 s too. A round needs two syncs, so each is outbid before it ends, and `Proposer::update` forgets its defeats whenever it stops leading, so the back-off stays short.

## Fix

[Quorums go by votes](../../rules/quorums-go-by-votes.md). A witness begins no round for three phases after a rival's bid, and judges a phase by its own last sync and by the votes that it has awaited. The test failed without the fix, and the finder's script holds with it. With syncs of 0.8 s, its first save took 2.4 s, where it had not ended in 60 s.
