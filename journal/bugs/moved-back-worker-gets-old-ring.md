# A worker that is moved away and back can take its old log ring, and never saves

- Rank: 1
- State: open
- Found by: an independent tester (a model)
- Test: none yet
- Cost: none

## How it shows

Promise (docs/promises.md 9; docs/reference/logs.md): a successor that starts from `open_log` goes on from what was saved, and can save.

Steps: four healthy machines. A worker with a log is moved away with `--force`, and then back, while its first process still runs. That finds itself
evicted, closes, and opens again at once. It reads its log and commits, but no commit is ever saved. `wait_for_copies` names no cause, `health` shows
no trouble with saving, and `--safe-to-stop` says yes. Only another restart ends it. With a slow disk it also happens to a new process, a while later.

CONTROL=1 waits a second before it opens again.

## Cause

Cause (read; the equal bits were seen): RingClaim keeps only the low 47 bits of an incarnation, and the moves are in the high ones. So two stays on one
machine in one boot make the same claim. If the agent has not yet ended the old one, claim_ring takes the old ring for its own, with the old run and
`synced`, and LogRings::claimant keeps it alive. The new heads name that run twice, so Publications::hold_head drops each in silence.
