# A reader that has come back hides the real `lost_reader` from answers that leave it out

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), the core
- Promises: A8
- Test: `Recalling.AReaderThatIsBackDoesNotHideAnotherThatIsLost`
- Cost: none

## How it showed

An answer that left out the last reader named no `lost_reader`, though the one before had stalled.

## Cause

Canvasses asked only for lost readers above the stored one, also after that had come back.

## Fix

One that is back sets no bar.
