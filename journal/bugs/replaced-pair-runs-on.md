# Two machines of three that are replaced while they run on behind a cut give an old version as sure

- Rank: 1
- State: open
- Found by: the model that fixed [the same for larger fleets](fixed/living-witnesses-given-up.md)
- Promises: S4
- Test: tests/bugs/replaced-pair-runs-on.sh, expected to fail
- Cost: switch a machine off before you start another under its name

## How it shows

Two machines of three are cut off, and others start under their names. That side saves a version, and the originals give the one before as sure. The manual counts such a replacement as the operator's word that the old machines are off, so it takes a false statement, though no command makes it.

## Why copied disks have no fix

The originals see a fleet of three with one machine dead, which must answer. If the new machines have copies of the old disks, the third sees two reboots, after which it must save.

## Empty disks have one

[A patch](../trials/two-empty-disks-wait.patch) has two empty disks of three wait for a write-off or `hearsay fleet recover`. Every fleet of three that loses two disks at once then needs an operator before it saves again.

It needs a second reader, since it changes three tests that demand the old behaviour, and lets the chaos driver recover a fleet whose agents advise that. The driver did so in 3 of 21 short runs on three machines, and all 21 passed. So did most of `sim_test`, `record_test`, 60 seeds of three machines, and the tests of the commands that wipe disks. The simulator's fixed seeds, the planted bugs, the sanitizers and the chart were not run.
