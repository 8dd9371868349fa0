# A worker that left its group stays draining after a short run

- Rank: 3
- State: fixed
- Found by: an independent tester (a model)
- Test: `Applications.TheShortestRunEndsADrain`
- Cost: none

## How it showed

A group's only member called `leave_group` and closed, and then ran for 20 ms. `members` still called it draining, and `owners` failed with `empty`.

## Cause and fix

`Registrar::end_drains` looks three times a second, and skipped a worker that was not running then. A later incarnation is all that it needs.
