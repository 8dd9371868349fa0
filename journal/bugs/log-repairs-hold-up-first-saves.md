# Sixteen repairs of logs hold up every first save on their machine

- Rank: 2
- State: open
- Found by: an independent tester (a model)
- Test: tests/bugs/log-repairs-hold-up-first-saves.sh, expected to fail, which CI does not run
- Cost: none

## How it shows

One ordinary fault. Promises 6 and 7. logs.md says that a log waits for its own repair, and S12 that a lost machine is replaced
after a second.

Steps: four machines with default settings. 17 workers of m0 have logs of 24 MiB. One of their keepers is switched off, and the logs
are copied to the fourth machine over 10 Mbit/s. A new worker of m0 then publishes one byte. It is not saved until two logs have been
copied whole, which takes 40 s here. The timeout names no obstacle. With logs of 2 GiB at 100 Mbit/s it would be 7 minutes.

## Cause

Cause (read): an agent makes 16 changes of set at a time (`kMostSetChanges`, SetChanges::has_room_for), and a first save needs one.
The gate copies one log at a time, but LogProgress::tick counts its progress for all that wait, so the 15 idle changes keep their
places. A place that comes free goes to the lowest worker id (SetUpkeep::serve).

CONTROL=1 has 14 logs.
