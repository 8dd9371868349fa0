# A wall clock moves no time

A neighbour that boots with its wall clock further ahead than its last boot's shows either a pause of this machine, or a wrong clock. The agent used to guess, by how late the neighbour was and who else spoke. Each fix of the guess moved the error, and two bugs were left that are each other's twins: [a pause that was not counted](../bugs/fixed/wall-clock-alone-hides-pause.md), and [one that never was](../bugs/fixed/wall-clock-ahead-looks-like-pause.md).

Now only steady clocks move the protocol's clock. The rest of a gain is **unsure time**. Ages from before it are unknown, and a queued message that it would have expired is marked `may_have_expired`. Both are true in either history.

| Option | Finding |
|---|---|
| Count every gain | Not built. One wrong clock would expire the queues of all its neighbours |
| Ignore every gain | Not built. It gives short ages as reliable, with evidence in hand |
| Add the gain to earlier ages | Not built. A worker that crashed seconds ago would be an hour silent. It is done only for an optional worker's `silent_for`, where unknown means excused |
| Let another neighbour's word end the doubt | That is the first bug: it may have been paused too |
| Treat a successor's overlap with its predecessor as unsure too | Not built. [A pause through a neighbour's reboot](../bugs/fixed/pause-outlives-neighbours.md) would hand over expired messages again. Its twin takes a clone, a wrong clock and an unheard original at once. [A second twin](../bugs/fixed/dead-boots-greeting-makes-up-pause.md) took no clone, and is told apart |
| Count exactly that overlap | Two tests failed, short by 53 and 139 ms. So a rest of under a second is counted with it |

A gain of under a second is otherwise ignored, since a hardware clock keeps whole seconds, and every other boot would raise a doubt. A doubt ends when the clock is set back, so with a time server a wrong clock costs only moments.

## Cost

- Where a neighbour's clock stays wrong, the ages of earlier events stay unknown, as they are after a boot. `silent(t)` is not reliable while the gain could put a worker past `t`. A first version counted running workers too, until their next sign of life, and failed 4 of 200 seeds as `unreliable`.
- [A pause during an outage](../bugs/fixed/early-outage-hides-pause.md), which the guess got right, now has its messages marked and not dropped. Those that were still in a send buffer are not marked, since they carry no time of sending.

## What the simulator found

An agent remembers two boots of a neighbour. A third, heard again on an old link, had no wall clock, so its successor seemed to have gained 57 years. The old guess had hidden that, since any other neighbour's word ended the suspicion.
