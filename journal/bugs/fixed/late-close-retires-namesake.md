# A `close` that tries again retires the next worker of that name

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), saved state
- Promises: R8, S1
- Test: `Applications.ARetirementThatIsAskedForAgainSparesANamesake`
- Cost: none

## How it showed

The closing process was held up until the name had joined again. Its second attempt evicted the newcomer, and deleted its saved state.

## Cause

A form had only a name and an incarnation, and workers that join one machine get the same first number.

## Fix

The forms to retire and to leave a group carry the worker's id. A retirement of an id that is gone is done.
