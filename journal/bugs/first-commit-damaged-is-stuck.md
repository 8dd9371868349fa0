# A first, unsaved commit that is damaged on its only disk leaves the log `log_damaged`

- Rank: 2
- State: open
- Found by: an independent reader (a model), who gathered it from the journal and did not run it
- Test: none. It did not show when it was staged
- Cost: none

## How it shows

A first, unsaved commit damaged on its only disk leaves the log `log_damaged`.

Sources: [logs](../logs.md), "Known limits".

## Staged

A model staged this on three real machines of 0b717b7d, and it did not show. The commit was made behind a cut, or with the other agents stopped, and its page was zeroed during a reboot or a restart. The agent called the log unreadable while it was alone. Once the others were back, the successor read an empty log, and saved. `hearsay-sim --failover --seed 7700024` seemed to show it on one later commit, with the pages lost on two disks.
