# A lone founder with a new disk founds the fleet again and denies saved state, with no cut, if it is listed by name

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), whose part was the record and membership
- Promises: S2, R22
- Test: `test_a_lone_founder_that_lost_its_disk_is_not_sure_behind_a_cut` in tests/cli/test_joining.py
- Cost: that of [the same case behind a cut](lone-founder-behind-a-cut.md)

## How it showed, and its cause

**Takes** An ordinary fault: the founder of a fleet of one, which has grown, is down for 25 s and gets an empty disk. Its name does not resolve while it is down, as with a container or pod.

**Promise** S2: "`empty` means that no saved version exists". Its exception, and the known issue, need the founder to be "also cut off". Here the network and the name work from before its start. R22.

**Seen** `fetch w0` on m0 gives `empty`, and then `out_of_reach`, with `record_rivals` = 1: 3 of 3. The script starts it just after a lookup; by arithmetic, about two starts in five are that early. If the name always resolves, `precious`: 2 of 2.

**Cause** (read) `Loop::listen_and_start` sets `founding_wait` to 3 s, for the others to dial. But `AddressBook` forgets the addresses of a name that is gone, and looks it up only every 5 s (`kLongestPause`).

## Fix

124ef0a4 had fixed it: a joinable fleet of one is founded only by the mark of `init` or by `fleet recover`, however long the others take to dial. The finder's script now needs `--joinable true`, and so changed it holds. The test came with that commit, and was not run without it here.
