# Python tasks that await `to_thread(worker.receive)` confirm each other's messages, unless `INDIVIDUAL`

- Rank: 3
- State: open
- Found by: an independent reader (a model), who gathered it from the journal and did not run it
- Test: none. It did not show when it was staged
- Cost: none

## How it shows

Tasks that await `to_thread(worker.receive)` confirm each other's messages unless `INDIVIDUAL`.

Sources: [leads](../leads.md).

## Staged

A model staged this on the real programs of 0b717b7d, and it did not show. While the first task handled its message and a second called `receive`, that message had no outcome. A receive now confirms nothing, so the lead may be older than that.
