# Two machines of three that are cloned with their disks while they run on behind a cut give an old version as sure

- Rank: 1
- State: open
- Found by: the model that fixed [the same for larger fleets](fixed/living-witnesses-given-up.md)
- Promises: S4
- Test: tests/bugs/cloned-pair-runs-on.sh, expected to fail
- Cost: switch a machine off before you start a copy of its disk

## How it shows

Two machines of three are cut off, and others start under their names, with copies of their disks. That side saves a version, and the originals give the one before as sure. [With empty disks it is fixed](fixed/replaced-pair-runs-on.md).

## Why the obvious fixes fail

The originals see a fleet of three with one machine dead, which must answer. The third sees two reboots, after which it must save.

## A rule that is yet to be built

An independent reviewer (a model) bound the record's `disk` number to its folder's inode and birth time, in a rough trial. A copy then votes as an empty disk, and the clones saved nothing until `fleet recover`. The binding must be stored, or an upgrade makes every disk look empty. A file beside `record` could hold it, with a salt that is drawn on a mismatch. Still to be shown is that no file system changes those two at an ordinary boot. Exact duplicates of a volume remain.
