# The chart can end a node before it has handed on a large log

- Rank: 3
- State: open
- Found by: an independent tester (a model), by reading
- Test: none yet
- Cost: none

## How it shows

Nodes that are removed together can be killed while `hearsay leave` still copies their logs.

## Cause

The `preStop` hook gives it 45 s, whatever the node keeps.
