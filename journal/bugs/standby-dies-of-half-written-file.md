# A standby exits on a half-written fleet file, with `standing by` as its last word

- Rank: 3
- State: open
- Found by: an independent tester (a model)
- Test: none yet
- Cost: none

## How it shows

A standby says `standing by`. The fleet file is then written again in place, as `hearsay fleet show > fleet.toml` does, and is empty for 0.5 s. The old agent is stopped 2 s later.

Expected: the standby takes over, since the file is good and unchanged. The running agent goes on through such a write.

Seen: the standby has exited, its last word is still `standing by`, and the machine has no agent.

## Cause

Cause: `stand_by` gives up on the first bad read of a changed file, where `FileWatcher` keeps the old one and reads again.

CONTROL=1 replaces the file by a rename.
