# Just after a short cut, a reliable `freshest` names keepers that had let go before their `feed_age`

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), recent changes
- Promises: S32, L1
- Test: `CrowdedKeepers.AClaimIsNotDatedByNewsThatCameAfterItWasRead` in tests/sim/crowded_keepers_test.cpp; `ScriptedPeerInRetake.*` in tests/formats/scripted_peer_test.cpp
- Cost: none

## How it showed

96 workers kept changing their holds, while one of 8 machines at a time was cut off for under a second. In 4 of 4 runs, 8 to 91 entries were up to 0.25 s older than they said.
After [one fix](old-page-undoes-keepers-claim.md) and [another](keeper-behind-without-need.md), one run of four still had two such entries. The same load in the simulator had none in 12 runs.

## Cause

The asker read a subject's table of keepers, and only afterwards how recent each keeper's feed was. If the agent applied a repair in between, the old claim got the new age. A simulated question is one step, so no seed could show that.

Reading the code found three more ways. None was seen in a run.

- A repair's last page overtakes some bulletins, and a retake then begins. Those bulletins were applied when they came, and put back ended claims.
- An old page that no tail reaches back to was taken during a retake if it did not look older than the age shown. Later bulletins then renewed that age.
- A claim that was repeated for a crowded table while its successor was being vetted was queued under too late a time. That one has no test.

## Fix

The ages are read inside the table's seqlock, so a change in between makes the asker read both again. A bulletin below the feed's head is not applied, such a page is dropped, and the repeat is queued as of the vetting's start. Each test failed before its fix. Two runs of the script then showed nothing, which alone proves little.

A holder's `feed_age` is still read afterwards. It says only what this machine has, which is true when it is read.
