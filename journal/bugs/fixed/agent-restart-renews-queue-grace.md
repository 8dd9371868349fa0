# Each restart of an agent starts every kept queue's grace afresh

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), whose part was other systems' reports
- Promises: Q1, Q3
- Test: `KeptQueue.GetsNoNewGraceFromARestartOfItsAgent` in tests/sim/kept_queues_test.cpp
- Cost: none

## How it showed, and its cause

**Takes** An ordinary fault, or a rolling upgrade.

**Promise** Q1: the queue waits for `queue_grace`. Q3: each message is then `not_delivered` "when it has waited as long".

**Seen** With a grace of 8 s and a prompt restart every 5 s, no outcome in 40 s: 4 of 4 (one with SIGKILL). Without restarts, `not_delivered` after 8.0 s: 3 of 3.

**Cause** (read) `Resident::grace_over_for` means to leave out the time without an agent. But `context_.awake.ago` (protocol/common/wakefulness.hpp) knows only this process, and gives `kLongAgo` for all before its start.

**The finder's idea for a fix** Keep the time that has counted in the permit, or start `awake` from the last agent's last pulse. Other users of `awake` may have the same.

## Fix

The grace goes by the time for which any agent has run. See [the rule](../../rules/a-restart-puts-off-no-timeout.md).
