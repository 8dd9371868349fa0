# A worker that is moved away and back can take its old log ring, and never saves

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), on real programs
- Test: `MovedBackLog.*` in tests/sim/log_histories_test.cpp
- Cost: a return to a machine uses up one of its numbers for starts, as a restart does

## How it showed

A worker with a log was moved away with `--force` and back, while its first process still ran. That closed, and opened again at once. It read its log and committed, but no commit was ever saved, and nothing named a cause.

## The cause

A `RingClaim` has the low 47 bits of an incarnation, and the moves are in the high ones. Each stay began at the same serial, so two stays on one machine in one boot made the same claim. The second process took the first one's ring and run for its own. Its heads named that run twice, and the agent dropped them as malformed.

## The fix

A claim only asks. A ring is whose `LogRing::incarnation` says, which has all 64 bits, and both the library and the agent go by that.

Workers of 0b717b7d go by the claim alone. So the agent now raises a mailbox's serial from one stay to the next too, and no two of its incarnations make the same claim.

| Option | Verdict |
|---|---|
| Mix the moves into the claim | An old agent would end a new worker's claim, and the other way round |
| Have the agent spoil the claim once its process has gone | It may notice that end and grant the next start in one turn |
| Have the worker wait for the old ring to go | An old agent keeps that alive for as long as the claim matches. So it claims another |

The other narrowed fields were read for the same mistake. Leases, serials of asks and counts of reuses are compared whole, or with a period that is documented. `serial_of` is compared only with a machine's epoch.

The simulator missed it since its writers rarely came back to a machine within one drain of a ring.
