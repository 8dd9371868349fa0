# `freshest` of the previous incarnation names the one that `presence` still calls current

- Rank: 3
- State: fixed
- Found by: `chaos.short`, under ASan in CI
- Promises: presence names the newest incarnation that the asker has heard of
- Test: `EarlyWord.OfAStartInATableNeverMakesTheIncarnationOfPresenceThePreviousOne`
- Cost: such an answer is not reliable until the roll has come

## How it showed

`presence_names_the_newest` failed once, 2 ms after a worker had started again.

## Cause

By reading: a clerk's table says which incarnation has started, and can overtake the roll. `weigh_previous` counted from that word, which `presence` does not read. The holders were right, but the two answers disagreed.

## Fix

`weigh_previous` counts from the same incarnation as `presence`, and its answer is `awaited` while the table knows of a later one. Having `presence` read the table instead would have changed what `silent` lists.

The test plants the table's word, and fails without the fix.
