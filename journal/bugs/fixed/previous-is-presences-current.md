# `freshest` of the previous incarnation names the one that `presence` still calls current

- Rank: 3
- State: fixed
- Found by: `chaos.short`, under ASan in CI
- Promises: presence names the newest incarnation that the asker has heard of
- Test: `EarlyWord.OfAStartInATableNeverMakesTheIncarnationOfPresenceThePreviousOne`
- Cost: [an optional worker whose close was missed can be listed](../closed-optional-listed-after-cut-and-reboot.md), and a worker whose start the table tells first can be listed for a moment, as [one whose stamp comes first](../stamp-overtakes-move.md)

## How it showed

`presence_names_the_newest` failed once, 2 ms after a worker had started again.

## Cause

By reading: a clerk's table says which incarnation has started, and can overtake the roll. `weigh_previous` counted from that word, which `presence` does not read. The holders were right, but the two answers disagreed.

## A failed attempt

`weigh_previous` counted from the same incarnation as `presence`, and was `awaited` while the table knew of a later one. That passed this bug's test, but broke `Recalling.ABootedMachineLearnsOfAnIncarnationThatNobodyHeardFrom`, where the table's word is all that there is. So it was undone: it is `presence` that lags.

## Fix

`presence` and `silent` go by the newest incarnation in the standings too, as `freshest` does. So does the agent, where it ends an incarnation for which nobody will speak. The test had been an expected failure, and passes now, as does the one that the first attempt broke.

`EarlyWord.OfAStartInATableEndsWithTheBootOfItsMachine` has a start that only the table tells, and then a reboot. `UnseenRun.OfAnOptionalWorkerThatCrashedLeavesItSilent` shows that the old rule also excused an optional worker whose crash the asker had missed. Both fail without the fix.
