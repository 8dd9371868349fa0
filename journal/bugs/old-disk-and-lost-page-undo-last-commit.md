# A log can lose its last commit if one disk is put back from just before it, and both others lose its pages

- Rank: 1
- State: open
- Found by: the author of the log (a model), by reading
- Promises: none, since three disks are harmed
- Test: tests/bugs/old-disk-and-lost-page-undo-last-commit.sh, expected to fail. `TroubledLogs.AnUnsavedCommitThatTwoHaveLostGivesWayWithAWarning` stages the twin that must give way. For the fixed part, `AnOldDiskDoesNotOutvoteTwoThatHaveLostAPage`
- Cost: the agents that give the commit up log a warning, but reads succeed

## How it shows

Two members of a set lose the same page of a saved commit. The third comes back from a backup, which has an earlier commit whole. The two drop their damaged heads on its word, and a sure read gives the earlier commit.

## What is fixed

It used to go back to the backup, however old. Each head now names the newest commit that its writer knew to be saved. A member that has nothing as new has forgotten something, so its word counts for nothing, and reads fail with `log_damaged` until the page is put back.
What can still go is the commits that were made after the last one known to be saved: one, for a writer that waits for each. The backup must be of that very moment, which is likely only for a log that is seldom written.

## Why the rest is still open

| | History | Must give |
|---|---|---|
| Within promise 8 | A commit reaches two disks, and all lose power before it reaches the third. Those two lose its page | The earlier commit |
| Outside it | It reaches all three and is saved, and all lose power. Those two lose its page, and the third is put back | An error |

The three disks end up the same, byte for byte.

| Option | Verdict |
|---|---|
| Give the error in both | Built first, as [a patch](../trials/logs-two-misses-keep-a-head.patch). A log that had lost only two disks then stayed unreadable until an operator emptied one: seed 7710301 of `LogsAtRandom`, and 8820103 of `--failover`, two in 600 |
| Sync a mark that the commit is saved, before saying so | The histories would differ. It adds a round trip and a sync to every save, about a half more, against a fault that three lost disks of any other kind beat anyway |
| Sync that mark a moment later | It would narrow this to a power loss within that moment, for a second write of each idle log's head. Not built |

So it is not impossible: the second rule is safe, and costs only speed. It has not been built. It needs a head that can be written again under its own stamp, and a receipt for that mark, so a new format of `copies` and of the wire. Every member must sync the mark, since any of them may be the one whose disk is kept.
