# A standby's memory is not bounded, and a joined one rewrites the fleet file before it is ready

- Rank: 3
- State: open
- Found by: an independent reader (a model), who gathered it from the journal and did not run it
- Test: tests/bugs/standby-memory-not-bounded.sh, expected to fail
- Cost: none

## How it shows

A standby's memory is checked once, not bounded; a joined standby rewrites the fleet file before it is ready.

Sources: [standby](../standby.md).

## Staged

A model has since staged the fleet file on the real programs. A standby with a higher `--agent-memory` left that in the running agent's file. The memory was not staged.
