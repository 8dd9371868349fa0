# `fleet show` passed default settings for the fleet's

- Rank: 3
- State: open
- Found by: an independent tester (a model), whose part was the operator's tools
- Promises: W8, L14
- Test: none
- Cost: none

## How it showed

Given a run folder, it printed a file that was too small for its own workers.

## Cause

A run folder shows only three settings.

## Fix

Not fixed: that needs the settings in the run folder. It now warns, and says which file to give.
