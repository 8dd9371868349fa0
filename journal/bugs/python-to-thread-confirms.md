# Python tasks that await `to_thread(worker.receive)` confirm each other's messages, unless `INDIVIDUAL`

- Rank: 3
- State: open
- Found by: an independent reader (a model), who gathered it from the journal and did not run it
- Test: none
- Cost: none

## How it shows

Tasks that await `to_thread(worker.receive)` confirm each other's messages unless `INDIVIDUAL`.

Sources: [leads](../leads.md).
