# A disk that hangs while a commit is being copied blocks a forced fail-over

- Rank: 2
- State: open
- Found by: an independent tester (a model)
- Test: none yet
- Cost: none

## How it shows

Promise (docs/promises.md 9; docs/reference/state.md): after `fleet move worker --force`, the successor's start "takes most of the witnesses and one member
of the replica set, and the next save three machines", even if the old machine still runs. docs/reference/operations.md: a failing disk is replaced.

Steps: five machines on links of 100 Mbit/s. A worker has a saved log, commits 20 MiB more, and goes on appending. Its machine's disk hangs (no sync
returns) while the others are copying that commit. Its agent runs on. The operator moves the worker with `--force`. The successor can neither read its
log nor save, and nor can anyone else read it, though the last saved commit is whole on two healthy machines. That lasts until the sick agent is killed.

CONTROL=1 lets the commit be saved before the disk hangs. Needs libfuse3-dev.

## Cause

Cause (read): Store::is_available is true for a head that is in memory, whether or not its pages can be read. So Lookups gives the unsaved commit to
every reader, and SetChanges makes it a goal of every change of set. PageAnswers::answer refuses its pages as `unable`, which PagePulls ends as
`out_of_reach`, and both try again for ever.
