# Two machines of three that are replaced while they run on behind a cut give an old version as sure

- Rank: 1
- State: impossible
- Found by: the model that fixed [the same for larger fleets](fixed/living-witnesses-given-up.md)
- Promises: S4
- Test: tests/bugs/replaced-pair-runs-on.sh, expected to fail
- Cost: switch a machine off before you start another under its name

## How it shows

Two machines of three are cut off, and others start under their names. That side saves a version, and the originals give the one before as sure. The manual counts such a replacement as the operator's word that the old machines are off, so it takes a false statement, though no command makes it.

## Why no fix exists

The originals see a fleet of three with one machine dead, which must answer. If the new machines have copies of the old disks, the third sees two reboots, after which it must save.

Empty disks alone could be made to wait for `hearsay fleet recover`. That was not built: every fleet of three that loses two disks would then need an operator, and the case with copied disks would stay.
