# A machine with an empty disk does not listen to machines that have joined

- Rank: 3
- State: open
- Found by: an independent tester (a model)
- Promises: none
- Test: tests/bugs/empty-disk-does-not-listen.sh, expected to fail
- Cost: none

## How it showed

Every machine of the fleet file was off, and three that had joined ran on. One of the former booted with an empty disk. After 12 s it still heard only itself, so no answer was `reliable_in_view`, and a fetch of a worker that had joined failed with `unknown_worker`. With its disk it had a view.

## Cause

Not traced. Without a record it knows only the machines of its file, and none of those runs.

## Fix

None yet.
