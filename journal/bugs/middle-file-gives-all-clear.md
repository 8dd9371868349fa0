# Answers about all workers call themselves whole once the agent takes up any other file, though it still lacks one

- Rank: 2
- State: open
- Found by: an independent tester (a model), breaking fixes
- Promises: K2, S4
- Test: `tests/bugs/middle-file-gives-all-clear.sh`
- Cost: none

## How it showed

A handle had read the newest fleet file, and its agent took up the one before. `silent` was reliable and a snapshot whole, both without a crashed worker.

## Cause

[The list of workers that the agent lacks](api-snapshot-omits-workers-agent-lacks.md) is dropped at the agent's first change of file.

## Fix

Not tried. Each id should stay until the agent's listing has it, as a member or as retired.
