# A second fleet with the same `state_dir` and machine names overwrites the first one's saved state

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), as a lead; shown by the model that fixed it
- Promises: N15, S24
- Test: `test_another_fleet_in_the_same_folders_destroys_none_of_it` in tests/cli/test_released_state.py
- Cost: the files of a fleet that is gone for good stay until they are removed by hand

## How it showed

A fleet was stopped, and another ran in its folders. Back under the first file, its saved state was gone from all three disks.

## Cause

Another fleet's record was an empty disk, with a warning, and its blocks were free. The manual said so, but one mistake then costs every copy at once. The lock only keeps the two from running together.

## Fix

A starting agent moves another fleet's record and copies into `fleet-<id>/`, and its own back from there. It still warns, and starts as on an empty disk. To refuse would have broken a new `init` over an old fleet's folders.
