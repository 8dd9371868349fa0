# After a reboot, `freshest` stays in doubt while the best holders stay away

- Rank: 2
- State: open
- Found by: an independent tester (a model), knowledge
- Promises: K27
- Test: tests/bugs/rebooted-asker-doubts-for-good.sh, expected to fail
- Cost: none

## How it showed

Three machines of seven rebooted, with a subject and its best holders, which did not start again. With all agents up for 40 s, the rebooted machines said `unknown_worker`, even to an exact question, which in one run of four also lacked the holder that was left. On another machine the exact answer was reliable, but `hearsay freshest` exited with 4. Random runs with lasting losses showed the same doubts among 7 and 34 machines.

## Cause

By reading: a machine that has booted knows no incarnation of those holders. `Tables::seen` and `is_unannounced` take their old claims for ones that have overtaken the word of a start, for as long as their machine is heard.
