# While most witnesses are away, a backup has no log at all

- Rank: 2
- State: open
- Found by: an independent reader (a model), who gathered it from the journal and did not run it
- Test: tests/bugs/backup-lacks-logs-without-witnesses.sh, expected to fail
- Cost: none

## How it shows

While most witnesses are away, a backup has no log at all.

Sources: [log-api](../log-api.md), "Open".

## Staged

A model has since staged this on the real programs of 0b717b7d. With two machines of three off, the backup has the published state, and not the log.
