# A log that does not fit on its preferred keeper is copied there for ever

- Rank: 2
- State: open
- Found by: an independent tester (a model)
- Test: none yet
- Cost: none

## How it shows

Promise (S12; operations.md, "Published state"): a machine with a full disk is replaced in its replica sets, and gets them back 5 s after
its disk mends. Repair needs no operator, and then it is over.

Steps: five machines. The disk of m2 has 100 MiB for logs, and w2 commits small records there, 40 times a second. w0, on m0, saves one log
of 150 MiB and ends. That rightly goes to three other disks, and nothing more is written to it. But m2 is its preferred keeper, so it pulls
the log until its disk is full, fails, throws the pages away, and begins again, for ever. Each time, w2's own saves stop for seconds.
The chart makes this its default: witnesses have volumes of 2Gi, keep logs like any machine, and `log_quota` is 2 GiB.

## Cause

Cause (read): SetUpkeep::review tries the better set again after `change_hold_down`. A refusal rests a machine for at most 2 s
(`refusal_rest`), since "a refusal comes at once". For a log it comes only when the disk is full: neither LogGate::hold nor Intake::pursue
compares the pages that a head lacks with `free_pages`. LogRemoval then frees them, so the disk seems to have mended.

CONTROL=1: m2's disk is large enough.
