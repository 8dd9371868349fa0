# After a recovery, a whole log is said to be lost while it is copied back

- Rank: 1
- State: open
- Found by: an independent tester (a model)
- Test: none yet
- Cost: none

## How it shows

Promise (J1, J5; promises.md 8, logs.md): a saved commit survives the loss of any two disks. `io` from a read means that a rewrite has
replaced the commit or that it was never saved.

Steps: four machines, with links of 40 Mbit/s. w0 saves a log of 32 MiB in four commits, and ends. Its machine and one more lose their disks.
The operator runs `fleet recover`, as the manual says, and starts both again. While the log is copied back, the script reads it, backs it
up and resumes w0 from it, on w0's machine. They fail with "no machine has some pages of this version of the log, so it was never saved or has
been replaced", though a machine in reach has every page. That lasts as long as the copy.

## Cause

Cause (read): a recovery leaves each set "scattered", with no listed members. PagePulls::get (src/protocol/state/page_pulls.cpp) takes its
sources from `set.members()`, not `record.members_of(set)`, so it asks only the hint and the home. Once one page has come from this
machine's own disk, which is being filled, the hint is this machine. That it lacks the next page is then taken for everybody's word.

CONTROL=1: five machines, so the same loss needs no recovery.
