# `fleet finalize` exits with 0 while every agent still has the old release

- Rank: 3
- State: open
- Found by: an independent tester (a model)
- Test: none yet
- Cost: none

## How it shows

Promise (V4; running.md, "Upgrade"): `fleet finalize` refuses while a machine has the old release.
Needs $OLD_PREFIX, an install of 3cb2bf44.

Steps, with no fault: a fleet of three runs 3cb2bf44. The new release is installed, but no agent is handed over, which is how the package
leaves it: its postinst reloads nothing, and both releases print 0.5.0. The new `hearsay fleet finalize` prints "The fleet is already at
level 7." and exits with 0. A script then goes on to deploy workers that need level 8.

## Cause

Cause (read): finalize (src/cli/fleet_record.cpp) compares the fleet's level with the `newest_level` of the agent, never with its own. The
old agent finds nobody ahead of it, and so nothing to do.

CONTROL=1: one agent is handed over first, and the command refuses.
