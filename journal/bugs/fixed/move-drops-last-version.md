# A worker that publishes, closes and joins elsewhere resumes from an older version

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), saved state
- Promises: S4, S9
- Test: `LastVersions.OneThatOnlyItsOldMachineHasMovesWithItsWorker`, `LastVersions.SoDoesOneOfAWorkerThatHasNoSetYet`
- Cost: a worker with an unsaved version opens on its new machine one change of set later

## How it showed

With syncs of 30 ms and no fault, a fetch gave `last` before the move, and surely `second` after it, for good. A worker with no set yet got a sure `empty`.

## Cause

The move ended the old machine's right to save. The new machine's change took its goals from the first member that answered, and the old machine then dropped its copy as needless.

## Fix

A machine remembers which of its workers have a version that is not saved. If one moves away, it keeps that version, makes a change of set of its own, and releases the worker only then. Until the release a fetch asks it too. If no set can be made, it releases the worker after a second, and hands the version on when it can.

Having the new machine read the set's last writer was not enough: a worker with no set has none, and after two quick moves it is the wrong one.

At first only the outcome of its own proposal ended the duty. In seed 510008 a retired machine made the same change again and again. A named member of the new set that has the version now ends it too.
