# Two founders of three that lose their disks behind a cut start a moved worker again, below its numbers

- Rank: 1
- State: open
- Found by: an independent tester (a model). It is what [the fix of their answers](fixed/two-lost-disks-forget-a-move.md) left
- Promises: N1
- Test: tests/bugs/two-empty-founders-start-moved-worker.sh, expected to fail
- Cost: list five founders, which rules it out for any two disks

## How it shows

A file of three has grown by joining, and a worker has moved to a joiner. Two of the three boot behind a cut, with empty disks or with backups from before the move. The worker opens on its old machine too, with a lower incarnation. Nothing that it publishes there is confirmed, and fetches there are unsure. With their own disks it does not open.

## Why a fix costs availability

With backups, the two have the files, the disks and the silence of two that boot after a power loss while the third is dead, and those must start their workers. With empty disks they have those of a first start whose third machine is late.

## A rule that was built, and taken out

Waiting is safe in each of those histories. So no worker started while `needs_third_disk` held, the fleet had three witnesses, and fewer than three machines were heard. The script held with that, and so did the sweeps that were run.

It also stopped the first two hosts of a new fleet of three, away from where `init` ran, and `FleetRun.GoesAheadWithoutAHostThatWasGivenOtherOptions` demands that those start. Such a start needs a proof of novelty first, as a fleet of one or two has. The rule could also be kept for disks that have a record, which covers backups and not empty disks.
