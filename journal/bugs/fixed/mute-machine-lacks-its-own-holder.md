# On a machine that nobody hears, `freshest` lacks what its own workers hold

- Rank: 3
- State: fixed
- Found by: the simulator, seed 53000004 (`stale freshest`)
- Promises: none, since the answer was not reliable. It should still name a holder on the asker's own machine
- Test: `Recalling.AMachineThatNobodyHearsSoonNamesItsOwnHolder` and `SoItDoesWhileItStillHearsTheSubjectsMachine`
- Cost: 16 bytes a machine. While a clerk acknowledges nothing, this machine reads its workers' claims about that clerk's subjects once a second

## How it showed

A machine that nobody heard tried one deputy after another, and for 3 s its answer lacked its own worker.

## Cause

A worker's claim reaches its own machine's table only by way of the clerk.

## Fix

The machine takes its own workers' claims whenever a subject goes to a deputy. That first fix left out a clerk that still talks but hears nothing, which is never replaced. So it also takes them each second for which the clerk has acknowledged nothing.

Replacing such a clerk was weighed. Under overload that would start canvasses just when sessions are stalled.
