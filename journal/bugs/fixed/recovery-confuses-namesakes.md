# After a recovery, a lost worker can be taken for a namesake or for an earlier owner of its id

- Rank: 1
- State: fixed
- Found by: the fixer of the record (a model), by random recoveries
- Promises: R21, S1
- Test: `StaleRecoveries.LoseNoWorkerAndNoMove`; `ALostWorkerIsNotTakenForAnEarlierOwnerOfItsId`
- Cost: 24 bytes of memory for each id

## How it showed, and its cause

The random test failed at once on the old code. It then found three mistakes in [the new rule](../../rules/a-disk-keeps-its-past.md), after every script held.

| Case | Cause | Fix |
|---|---|---|
| The lost worker's id was given out twice after the recovery | A higher `reuses` passed for proof that it had retired | It does only if the record descends from the entry that added the worker |
| Seed 246: a stand-in got the same name and the same reused id | So it had the same owner, but its column began at more moves, and the saved versions were bygone | After a recovery, an owner in a reused column depends on the lineage |
| Seed 93: a namesake was restored first | A restored worker never gave way | Each worker keeps the entry that first added it, which orders the two |
| Seed 625: a stand-in got the same name and the same fresh id, and was retired | So the lost worker's owner was retired | The first fix was too narrow. Every joined owner after a recovery depends on the lineage |
