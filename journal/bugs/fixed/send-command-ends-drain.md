# `hearsay send` under a scaled-in worker's name gives it back its keys

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), leads from reading
- Promises: G3, G5
- Test: `Applications.AnIncarnationThatOnlySendsEndsNoDrain`
- Cost: none

## How it showed

After the command had ended, the closed worker owned 26 of 60 keys.

## Cause

Any running incarnation ended a drain.

## Fix

One that only sends does not.
