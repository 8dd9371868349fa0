# A slow machine's large commit holds up another's that shares a keeper

- Rank: 2
- State: open
- Found by: an independent tester (a model)
- Test: tests/bugs/slow-machines-log-holds-up-others.sh, expected to fail
- Cost: none

## How it shows

Promise (docs/promises.md 6 and 7; docs/reference/logs.md): "a save costs only what was appended", and a slow party holds up only itself.

Steps: four machines. One has a link of 40 Mbit/s, and its worker commits 70 MiB. A worker of another machine then commits 80 MiB. Its set does not have the
slow machine, but shares a member with the first set. Its save takes 31 s instead of 0.6. CONTROL=1 leaves out the first commit.

## Cause

Cause (read): LogGate::pull_for_all pulls for only one head that lacks much, the one that lacks least, wherever its pages come from.
