# While most witnesses' disks fail or hang, a healthy machine saves nothing, yet the error names no obstacle and `health` exits with 0

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), whose part was saved state
- Promises: S6, S14, H5
- Test: `NamedSets.WitnessesThatAreHeardButCannotVoteAreNamed`
- Cost: none

## How it showed, and its cause

**Takes** One fault on three machines: the witnesses' storage fails or hangs, as when they share a volume service.

**Promise** S6: "the errors of `fetch` and `wait_for_copies`, `health` and `--safe-to-stop` name the obstacle and up to three machines". S14: "`wait_for_copies` times out with the reason". H5.

**Seen** After 40 s with no save, the error is only "the deadline passed before the state had all of its copies", `health` exits with 0, the agent logs nothing, and `--safe-to-stop` says "Repairs are under way: ask again in a few seconds". 2 of 2 with EIO, 1 of 1 with hung disks. The control (those three off) names m0, m1 and m2.

**Cause** (read) `expected_voices` and `Keeper::witnesses_in_doubt` count a witness that is heard in its recorded life, even if its disk fails. That life cannot end, since no entry can be made. So `SetUpkeep::impasse_of` finds nothing, and `on_end` keeps no reason for a proposal that times out (`End::failed`).

## Fix

A change of set that the witnesses neither confirm nor decide in 4 s now leaves the obstacle `too_few_witnesses`, until another ends otherwise. That goes by what happened, and not by a forecast. The obstacle names the witnesses that say that their disks fail, beside the absent ones, and its cure includes mending them.

Counting those disks out beforehand was not taken: a disk that is full for copies may still vote, and the repair would then never be tried.

The same change ends a wait that was found by reading. The witnesses were asked for 4 s, but waited for up to 128 s.
