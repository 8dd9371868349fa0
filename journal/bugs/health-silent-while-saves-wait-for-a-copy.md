# `health` shows nothing while saves wait minutes for a log to be copied

- Rank: 3
- State: open
- Found by: an independent tester (a model)
- Test: tests/bugs/health-silent-while-saves-wait-for-a-copy.sh, expected to fail
- Cost: none

## How it shows

Promise (H1, S6, J8; monitoring.md, logs.md): `health` lists saves that have been held up for two seconds, and a `timed_out` from
`wait_for_copies` names what is in the way.

Steps: three machines with links of 20 Mbit/s, and a running worker with a log of 40 MiB. One keeper's disk is replaced. The worker's
next commit waits for the whole copy, about 20 s here, and 19 minutes for a log of 2 GiB. All that time `health` says "0 silent, 0 crash
loops and 0 backlogs" and exits with 0, and the error says only that the deadline passed.

## Cause

Cause (read): SetUpkeep::why_unsaved (src/protocol/state/set_upkeep_report.cpp) knows only impasses and slow machines. A change of set that
is copying is neither, and no StateObstacle stands for it. That was right while a copy took milliseconds.

CONTROL=1: the machine stays off instead, which `health` lists.
