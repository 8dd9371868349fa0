# `fleet show` passed default settings for the fleet's

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), whose part was the operator's tools
- Promises: W8, L14
- Test: `test_show_prints_the_settings_in_force`
- Cost: one more small file in the run folder

## How it showed

Given a run folder, it printed a file that was too small for its own workers.

## Cause

A run folder shows only three settings.

## Fix

The agent keeps its paths, settings and access in the run folder's `setup`, and `fleet show` prints those, or fails. A first attempt only warned, which the tester's script took for a fix.
