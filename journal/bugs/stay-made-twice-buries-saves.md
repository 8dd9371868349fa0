# If most witnesses' disks are rolled back past a worker's move, and it saves before any `fleet recover`, a returning disk's older copy can bury those saves

- Rank: 1
- State: open
- Found by: the model that fixed [the wider case](fixed/unnamed-or-lost-stay-copies-bury-saves.md)
- Promises: none. It takes more than two lost disks
- Test: the three of `MoveLostByAll` whose names begin with `ExpectedToFail`
- Cost: after restoring the disks of most witnesses from backups, run `hearsay fleet recover` before any worker saves, and put back no file from before a new founding

## How it shows

Every witness's disk is rolled back past a move, while a disk with a copy from that stay is off. The worker resumes from an older version at its old home, and saves. Then that disk returns, and a fetch gives its copy. Each of these is staged on the rig:

| The returning disk's record | The stay is made again by | What the agents see |
|---|---|---|
| Lacks the move too | The operator, before the disk returns | Nothing |
| Has the move | Likewise | That the histories differ, which they log. But a fetch still asks the worker's home |
| Has the move | The disk itself, after the `fleet recover` that the log advises | The same. The save came before that recovery, so it [overtakes no lost stay](../rules/a-lost-stay-outranks-no-later-save.md) |

By reading, the same follows if its branch [gives way unnoticed](../../src/protocol/record/README.md#past-the-limits), and for a copy from before level 8 that is put back after a new founding.

## Cause

Stamps rank by moves, and two branches of one lineage have used one count. A copy names its founding and its recoveries, and those are the same in both.

No disk tells the first row from this history, in which none was lost. The worker saves at its old home, is moved once, and publishes at the new one. That machine loses power with the copy synced and its record not. In both, the witnesses have one move, and one disk has a copy from that stay and a record without it. Here the copy is the newest, and there it is older than the save.

The third row has a twin too: the operator who recovers may have restored the wrong disks, and want the returning one's state. Each branch has a confirmed save, and only wall clocks say which came last.

## Why no rule was taken

These were argued, and not built. None that is small closes all three rows.

| Rule | Closes | Costs |
|---|---|---|
| Stop and ask about any copy that is ahead of its own disk's record | The first | An operator after an ordinary power loss that follows a move, and after any damage to `record` |
| The same, only if the record shows no save in that stay | The first, unless the worker has saved in the second stay on a machine with an earlier era | Still an operator after that power loss |
| A machine that meets another branch, and is not admitted, stops and asks | The second and third, if it learns of that before it is asked for the copy | Where neither side is admitted, the agents that must run the recovery stop |
| A moved worker's copy is given only once its machine is admitted | The second | No such worker's state, even as unsure, from a machine that has booted behind a cut |
| Count each boot of most witnesses as a recovery | All that are staged | After every blackout, saves wait for every machine or its write-off |
| A copy names the mark of the entry that began its stay, and the record keeps those marks | All, from level 8 | New formats for copies, the record and the wire. A block's header has no room left |

The last looks safe, and costs no availability. So this is open, and not among the bugs with no known safe fix. It is a redesign, and [three hasty rules in this place](../rules/a-copy-names-its-history.md#the-problem) each freed real saves.
