# A member of one machine's `worker_group` evicts a worker of another, and deletes its saved state

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), stress and guards
- Promises: X4, R7
- Test: `Applications.ATakeOverIsRefusedWhileTheWorkerIsHeardRunning`, `Applications.WithoutAWarrantAGroupMovesOnlyWorkersThatJoined`, `test_only_the_agents_user_and_root_may_finalize`
- Cost: members can move a fleet file's worker [only from a machine that is unheard](worker-group-cannot-fail-over.md), and `take_over` waits until a dead machine is unheard

## How it showed

A user with no key and no rights on m1 opened its running worker on m0 with `join` and `take_over`, and retired it.

## Cause

`take_over` skipped every check. And all who may run workers share one board for their forms, so the agent could not tell who asked.

## Fix

`take_over` counts only for a machine that is unheard. To move a fleet file's worker, or to finalize, also takes a **warrant**: a folder that the applicant makes in the run folder, as only the agent's user and root can. Its name has the wish, the worker and the form's lease. A secret in the form would not do, since the group can read the board.

Members may still move a worker that joined by itself and is not heard running, and then retire it. An orchestrator's workers need the move. The retirement [was closed later](worker-group-deletes-joined-state.md). Only the first of the three tests was seen to fail without the fix.
