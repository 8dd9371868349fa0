# `snapshot` and `fetch` blame running machines for a log that is damaged on all three

- Rank: 3
- State: open
- Found by: an independent tester (a model)
- Test: tests/bugs/damaged-log-backup-blames-machines.sh, expected to fail
- Cost: `hearsay log read` names the cause and the cure

## How it shows

The folder of logs was moved away on all three machines, while their agents were stopped. `snapshot --out` then rightly exited with 4, but advised to start those machines, mend their disks or write them off.
`log read` and `log append` said that every machine lacks pages, and which file to put back. One machine's files then mended all.

## Cause

Only the log's desks turn `Found::is_log_damaged` into `log_damaged`. A fetch gives `set_out_of_reach`, since released Python clients raise on an obstacle that they do not know, and `snapshot` goes by the fetch.
