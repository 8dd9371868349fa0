# A second recovery can retire a worker that saved after the first, and delete its state

- Rank: 1
- State: open
- Found by: an independent tester (a model)
- Test: none yet
- Cost: none

## How it shows

Promise (docs/promises.md 8; operations.md: "A worker that has saved since the recovery stays where it is, and keeps that state").

Steps: a fleet of three is recovered from one disk's backup. That lacks a fourth machine, on which a job's name had been used again after its
retirement. The job saves in the recovered fleet, and no disk is harmed after that. Two witnesses go off, so the operator recovers again, and the
fourth machine returns before they do. The job is retired, its saved state deleted, and every fetch surely gives the earlier namesake's.

CONTROL=1 leaves out the second recovery.

## Cause

Cause (read): Salvage::is_undead (record/lost_changes.cpp) takes `set.size == 0` for "has saved nothing since the recovery", but each recovery
scatters every set again. `written_after` has the answer. Salvage::choose_id goes by the same test.
