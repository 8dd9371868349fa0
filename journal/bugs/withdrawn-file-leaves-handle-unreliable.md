# A handle that read a fleet file which was withdrawn stays unreliable until it is reopened

- Rank: 3
- State: open
- Found by: an independent reader (a model), who gathered it from the journal and did not run it
- Test: none. It did not show when it was staged
- Cost: none

## How it shows

A handle that read a withdrawn fleet file stays unreliable until reopened.

Sources: [leads](../leads.md).

## Staged

A model staged this on the real programs of 0b717b7d, and it did not show. An observer that opened while the file had the worker, with the agent paused or cut off, never learnt of that worker, and was reliable afterwards.
