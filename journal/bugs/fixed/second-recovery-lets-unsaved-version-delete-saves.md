# In a fleet that was recovered before, an old unsaved version deletes the later saves that the next recovery lacked

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), who tried the first fix of [open-workers-unsaved-version-deletes-later-saves](open-workers-unsaved-version-deletes-later-saves.md). For a worker that had closed, that fix caused it
- Promises: S1, S2
- Test: `LostStay.IsNotOvertakenByWhatWasPublishedBeforeItSinceAnEarlierRecovery`; `LostStay.IsOvertakenByWhatIsPublishedSinceAndSavedAfterAnotherRecovery` for the opposite case
- Cost: a byte in each change of set

## How it showed

As that bug, with an earlier recovery since the worker's last save. A sure fetch gave the version that was never saved, in 3 of 3 runs.

## Cause

A version from between the two recoveries must overtake the stays that the first lost, and not those that the second did. The record could be told only "since the last recovery", by a writer, so the version got one.

## Fix

[The change that saves it tells the record its count of recoveries](../../rules/a-lost-stay-outranks-no-later-save.md), and names no writer. The finder's script holds, with the worker open or closed. Leaving the count out instead fails the second test.
