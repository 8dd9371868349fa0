# `freshest` of the previous incarnation names the one that `presence` still calls current

- Rank: 3
- State: open
- Found by: `chaos.short`, under ASan in CI
- Promises: presence names the newest incarnation that the asker has heard of
- Test: `EarlyWord.OfAStartInATableNeverMakesTheIncarnationOfPresenceThePreviousOne`, expected to fail
- Cost: none

## How it showed

`presence_names_the_newest` failed once, 2 ms after a worker had started again.

## Cause

By reading: a clerk's table says which incarnation has started, and can overtake the roll. `weigh_previous` counted from that word, which `presence` does not read. The holders were right, but the two answers disagreed.

## A failed attempt

`weigh_previous` counted from the same incarnation as `presence`, and was `awaited` while the table knew of a later one. That passed this bug's test, but broke `Recalling.ABootedMachineLearnsOfAnIncarnationThatNobodyHeardFrom`, where the table's word is all that there is. So it was undone: it is `presence` that lags.

## Left to try

Have `current_life` read the table's `newest` too. That also changes what `silent` lists, so it needs a sweep. Until then `chaos.short` can fail by chance, as it did in about one run of twenty.
