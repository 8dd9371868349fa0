# A machine with an empty disk does not listen to machines that have joined

- Rank: 3
- State: fixed
- Found by: an independent tester (a model)
- Promises: none
- Test: `test_an_empty_disk_listens_to_machines_that_its_file_lacks`
- Cost: none

## How it showed

Every machine of the fleet file was off, and three that had joined ran on. One of the former booted with an empty disk. After 12 s it still heard only itself, so no answer was `reliable_in_view`, and a fetch of a worker that had joined failed with `unknown_worker`. With its disk it had a view.

## Cause

Without a record it knows only the machines of its file, and none of those runs. The others dialled it, and it closed their links since it had no era.

## Fix

Such a link now stays to carry the record alone, if the dialled machine has none. It then knows whom to listen to.
