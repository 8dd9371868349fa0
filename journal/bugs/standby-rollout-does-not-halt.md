# A release that fails only after taking over rolls on through the chart's DaemonSet

- Rank: 3
- State: open
- Found by: an independent reader (a model), who gathered it from the journal and did not run it
- Test: none
- Cost: none

## How it shows

A release that fails only after taking over rolls on through the DaemonSet.

Sources: [standby](../standby.md).
