# Dead joined workers stay on a machine that reboots more often than `remove_after`

- Rank: 3
- State: given up
- Found by: an independent reader (a model) of the manual, and then staged
- Promises: R15
- Test: tests/bugs/rebooting-machine-keeps-dead-workers.sh, expected to fail
- Cost: they keep their ids and their places on that machine, until it stays up or you retire them

## How it shows

With `remove_after` at 10 s and a reboot every 6 s, a worker that had closed was still there after 36 s. Without the reboots it was gone.

## Cause

A boot forgets a start that had not been told, so `Janitor::is_gone` counts from the machine's last admission. To count on, the machine would have to keep each start on its disk.
