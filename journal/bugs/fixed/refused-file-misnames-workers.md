# Clients take names from a file that the agents refused

- Rank: 1
- State: fixed
- Found by: an independent tester (a model)
- Promises: M1, S4
- Test: tests/cli/test_names_in_force.py
- Cost: none

## How it showed

Two edits gave one id to two names. The agents refused the second file, but `send` and `fetch` went by it, and reached the other worker.

## Cause

Each client parsed the file for itself.

## Fix

[Clients take names from their agent](../../file-and-record.md).
