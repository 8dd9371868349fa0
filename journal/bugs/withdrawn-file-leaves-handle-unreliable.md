# A handle that read a fleet file which was withdrawn stays unreliable until it is reopened

- Rank: 3
- State: open
- Found by: an independent reader (a model), who gathered it from the journal and did not run it
- Test: none
- Cost: none

## How it shows

A handle that read a withdrawn fleet file stays unreliable until reopened.

Sources: [leads](../leads.md).
