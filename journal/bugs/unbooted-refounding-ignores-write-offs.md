# After the loss of every disk and of two witnesses, the write-offs found no fleet until a machine reboots

- Rank: 2
- State: open
- Found by: an independent tester (a model), who tried [the fix for run folders](fixed/emptied-old-machine-buries-saves-from-run-folder.md)
- Promises: W8, R1
- Test: tests/bugs/unbooted-refounding-ignores-write-offs.sh, expected to fail
- Cost: the manual's restore asks for a reboot in this case

## How it showed, and its cause

Three machines of five had empty state folders, but had not booted. The other two were written off in every file. The record stayed at entry 0, and the log went on asking for the write-offs: 5 of 5, and as often before that fix. With the three rebooted, the restore worked.

Seed 444 met it too, and showed the cause: the fleet in force comes from the run folder, and only an entry changes that.

## Left to try

With no record on the disk, take the file's write-offs into the fleet in force.

[A trial](../trials/write-offs-without-a-record.patch) does that for machines that are already retired. Seed 444 then founds its fleet, but fails `unreliable` a second later, with a needless `awaited` that is not traced. So the simulated operator reboots such a machine, as the manual says, in a fleet of under three. Delete that step from `Faults::read_log` with the fix.
