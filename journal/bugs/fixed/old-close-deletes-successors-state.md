# An old incarnation's `retire_at_close` deletes its successor's saved state, once the worker is moved back

- Rank: 1
- State: fixed
- Found by: an independent tester (a model)
- Test: `MovedAwayAndBack.KeepsItsSuccessorsStateThoughTheFirstStayRetires`, `MovedAwayAndBack.StaysInTheGroupThatTheFirstStayLeaves`
- Cost: none

## How it showed

Among five machines, m0's agent was down while its worker closed with `retire_at_close` and a deadline of a minute. A successor took over on m1, saved and closed. The operator moved the worker back, and started m0's agent. The old `close` then retired the worker, which deleted the successor's state.

## Cause

`Registrar::check_is_current` asked whether the worker was on this machine, and whether its permit had the applicant's incarnation. A permit keeps its last incarnation until the next start there, so both were true again two stays later.

## Fix

A wish belongs to one stay. The permit must be hosted, and its stay must be the worker's present one. Leaving a group and handing a worker back go through the same check, and a stale leave did mark the successor as draining.

The rest of membership was read for comparisons of a part of an id. Removal for absence compares the owner, the incarnation and the revision, and a release or an extension names the stay. Only [counts of recoveries](second-restore-of-backup-buries-saves.md) stood for more than they say.

The client still looks for no eviction once its incarnation has ended. It need not: the agent is the one to rule.

## Why the simulator missed it

Its applicants give up within seconds, and none outlasts two moves.
