# `fleet recover` is still refused after a restore, if the absent machine joined after the backup

- Rank: 3
- State: open
- Found by: an independent tester (a model)
- Test: tests/bugs/recover-refused-if-later-machine-joined.sh, expected to fail
- Cost: run it once that machine has returned, and is logged as another history

## How it shows

Six machines are backed up. A seventh joins, a worker moves there and saves, and it goes off. The six are restored, and `fleet recover` says that there is nothing to recover. No save was seen buried.

## Cause

[The fix](fixed/recover-is-refused-after-restored-witnesses.md) looks for an unheard machine among those that the restored record lists.
