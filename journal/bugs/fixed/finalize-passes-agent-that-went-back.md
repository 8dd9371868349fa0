# `fleet finalize` raises the level though an agent has just gone back to the old release

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), whose part was the operator's tools
- Promises: V4
- Test: `Upgrade.DoesNotEndJustAfterAnAgentHasStopped` in tests/sim/levels_test.cpp
- Cost: none

## How it showed, and its cause

**Takes** A rare order: `finalize` within a second of that agent's stop, before its successor has declared its level.

**Promise** V4: it "names a machine that is unheard or old, and exits with 1 for an old one".

**Seen** Restart m5 with the old release, then `finalize`: exit 0, "The fleet is now at level 7", and m5 refuses all peers: 3 of 3. Two seconds later it exits with 1.

**Cause** (read) `Registrar::finalize` takes `is_reachable`, which holds for a second after a stop, and the `newest_level` that the last agent declared.

**The finder's idea for a fix** Wait for fresh word of every machine, as `--safe-to-stop` does, and go by the level in that. Also: the new program's `finalize` exits with 0 ("already at level 6") while every agent still has the old release.

## Fix

It is [the race with a way back](finalize-races-a-way-back.md). The finder's script holds with that fix.
