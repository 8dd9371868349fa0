# `fleet finalize` could shut out an agent that was just going back to the old release

- Rank: 3
- State: fixed
- Found by: an independent tester (a model)
- Promises: none
- Test: `Upgrade.DoesNotEndJustAfterAnAgentHasStopped` in tests/sim/levels_test.cpp
- Cost: One change of the record for each machine, whenever the command runs

## How it showed

All agents had the new release. One was restarted with the old, and `hearsay fleet finalize` was run at once on another machine. It raised the level, where it should have named that machine. The old agent then heard nobody, and logged that it must be upgraded. Once it was, it served again.

## Cause

`Registrar::finalize` took a machine's recorded level for current if the machine counted as in reach. One that has just stopped or restarted does, before it has declared its level again.

## Fix

The command first has an entry ask every machine for its level. The level rises only once all that are in service have answered that entry. An agent that goes back after it has answered is as one that goes back after the command.

A wait of 2 s in the command would have been a guess at how long an agent takes to start.
