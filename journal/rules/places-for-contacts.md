# Absent or paused peers take no place that a healthy channel needs

A side track had 384 contacts. A place came free only if its channel was at rest, owed no row, and its worker ran and made a call. So 383 paused, absent or merely finished peers stopped all others, and from 288 on, unread outcomes were blurred to make room that nobody needed.

**A channel moves whether or not its sender makes calls, and no outcome is blurred while the bounds have room.**

- A side track grows to 5,120 contacts on demand, and gives them back when they fold. The plan reserves nothing for that: spare send blocks give way, down to a buffer in which one stuck channel still leaves room.
- A debt of a row is a bit of the folded marks.
- While a channel waits for a place and no process has the mailbox, the agent folds and frees by itself. It first finishes the dead worker's last write.
- Unread failures are blurred only if a channel has found no place in the last 5 s.

Growth comes first, since folding alone would blur the failures that a dead sender's successor is owed. A flag for "inside a call" was not tried: it costs a fence in each call, and says nothing of a stopped process.

It costs 512 bytes for each peer while that is needed, and 5 MiB of address space for each mailbox. All 32,768 places would have taken 32 MiB.

By the plan, with the default bounds and eight workers a machine, the two tracks have 5,800 places between them at 4,000 workers. At 8,000 nothing is spare, and each keeps its 384. No run had more than 460 peers.

The simulator's random fleets have too few workers to fill a track. tests/sim/crowded_tracks_test.cpp has 460, and a track of 9 places.
