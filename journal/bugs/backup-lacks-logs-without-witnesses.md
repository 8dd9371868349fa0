# While most witnesses are away, a backup has no log at all

- Rank: 2
- State: open
- Found by: an independent reader (a model), who gathered it from the journal and did not run it
- Test: none
- Cost: none

## How it shows

While most witnesses are away, a backup has no log at all.

Sources: [log-api](../log-api.md), "Open".
