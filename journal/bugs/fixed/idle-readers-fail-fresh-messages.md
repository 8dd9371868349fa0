# A worker that keeps failing at its start has its queue failed back at once, with messages under a second old

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), whose part was leads from reading
- Promises: Q4, Q3
- Test: `KeptQueue.FailsNoMessageEarlyThoughReadersKeepCrashing` in tests/sim/kept_queues_test.cpp
- Cost: none

## How it showed, and its cause

**Takes** An ordinary fault: a bad deploy under a supervisor.

**Promise** Q4: readers that end without taking a message "never shorten" the grace. Q3: each message fails "when it has waited as long".

**Seen** With a grace of 8 s, 121 of 144 and 127 of 149 messages failed before they had waited 7 s, one after 0.6 s: 2 of 2. Control (no starts at all): none early, 2 of 2.

**Cause** (read) `Resident::leave_queue` (src/protocol/residents/resident_queue.cpp) sets the phase to `ended` when `is_hopeless`.

**The finder's idea for a fix** Keep it as a queue whose grace is over, so that `fail_overdue_letters` fails each in its time.

## Fix

As the finder proposed. Overdue letters are also failed as each reader leaves, since its successor may start before the next tick.
