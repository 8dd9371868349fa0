# Two founders of three that lose their disks behind a cut start a moved worker again, below its numbers

- Rank: 1
- State: impossible
- Found by: an independent tester (a model). It is what [the fix of their answers](fixed/two-lost-disks-forget-a-move.md) left
- Promises: N1
- Test: tests/bugs/two-empty-founders-start-moved-worker.sh, expected to fail
- Cost: list five founders, which rules it out for any two disks

## How it shows

A file of three has grown by joining, and a worker has moved to a joiner. Two of the three boot behind a cut, with empty disks or with backups from before the move. The worker opens on its old machine too, with a lower incarnation. Nothing that it publishes there is confirmed, and fetches there are unsure. With their own disks it does not open.

## Why no fix exists

With backups, the two have the files, the disks and the silence of two that boot after a power loss while the third is dead, and those must start their workers. With empty disks they have those of a first start whose third machine is late.
