# With `joinable`, the rebooted survivor of three may not start after both write-offs

- Rank: 2
- State: open
- Found by: an independent reader (a model), who gathered it from the journal and did not run it
- Test: tests/bugs/survivor-of-three-stays-down.sh, expected to fail
- Cost: none

## How it shows

With `joinable`, a rebooted survivor of three had not started 20 s after both write-offs.

Sources: [leads](../leads.md).

## Staged

A model has since staged this on the real programs of 0b717b7d. The agent still waits for the two witnesses that are written off. `fleet recover` ends that.
