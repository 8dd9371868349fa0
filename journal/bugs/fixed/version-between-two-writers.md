# A version that is published between two writers keeps one copy

- Rank: 3
- State: fixed
- Found by: the simulator
- Promises: none
- Test: `Simulator.SeedsFrom626`, for as long as its seed 672 gives this run
- Cost: none

## How it showed

Fetches gave a worker's last version with one copy, for good. Its publisher had not been told that it was saved.

## Cause

Its machine had already taken the goals of the next set, but was still the writer. The worker was then moved, so the next term had another writer, which lacked the version.

## Fix

Such a version is remembered as a stray. It causes one more change of the set, unless this machine is the next writer.
