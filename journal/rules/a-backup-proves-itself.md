# A backup proves that it is whole, and `restore` claims only what it has seen

`restore` took "I saw nothing wrong" for proof in four places: that its input was whole, that an entry was the newest, that a version was saved, and that a machine was on another host.

- Each line carries the fleet's id, the count of lines and a checksum. A last line with a total was considered, but programs that read one line for each worker would have broken.
  The manifest lists the stateless and the unsure, and has its own checksum. [The format](../../docs/internals/formats/snapshot.md).
- An unsure entry is not published without `--unchecked`. The first idea was to publish it and exit with 4. But under a new stamp the old state passes for the newest, and a second run would say `kept` and exit with 0.
- `kept` needs the version's copies on disks in reach.
- A saved stamp replaces a version only if it is of this fleet and is higher, and that version's era is no later than its own. [No clock decides](../bugs/fixed/restore-trusts-snapshot-clock.md).

What cannot be had: lines from 0.2 and 0.3 have no checksum, and a folder from 0.3 does not say what was out of reach. They must still restore, so each gets a warning that says just that.

The simulator has no commands, so it could not have found these. The tests of the commands tried only backups that were whole, or cut inside a line.
