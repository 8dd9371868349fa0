# `fleet recover` refuses to run after most witnesses are restored, where the manual needs it to keep saves

- Rank: 1
- State: open
- Found by: an independent tester (a model)
- Test: none yet
- Cost: none

## How it shows

Expected (docs/reference/operations.md): "If you have restored the disks of most witnesses from backups, run `hearsay fleet recover` before any worker saves."
Eight machines of nine boot from backups that lack a move, while the machine that has it is off. The operator does as the manual says.

CONTROL=1 starts the ninth first, so that the two histories have met.
