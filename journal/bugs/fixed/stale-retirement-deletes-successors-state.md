# A retirement that waits out a cut is granted two stays later, and deletes saved state

- Rank: 1
- State: fixed
- Found by: an independent tester (a model)
- Test: `MovedAwayAndBack.KeepsItsSuccessorsStateThoughTheFirstStayRetires`
- Cost: none

## How it showed

A job's machine was cut off while it closed with `retire_at_close` and a long deadline. A successor took over elsewhere, saved and closed. The operator moved the worker back, and the cut ended. The first `close` succeeded, and the next `resume` was surely empty.

## Cause and fix

A second tester found this apart from the first. It is [the same bug](old-close-deletes-successors-state.md), with a cut in place of a stopped agent.
