# Threads that wait to send get room by their receivers' ids, so some starve

- Rank: 2
- State: open
- Found by: an independent tester (a model)
- Test: none yet
- Cost: none

## How it shows

Promises C15 (api.md: "Threads take turns at a handle"), I4 (promise 7: under overload "every sender gets a share") and I1 (promise 6).

Steps: no fault, and default settings but for a small `spill_quota`, which spares the disk.
24 threads of one worker each `send` messages of 1 MiB to a receiver of their own, for 15 s. The receivers are
alike, and take 20 ms a message. Each thread must get at least a tenth of the mean share. The first eight get nearly all, and the others wait for
seconds, some for the whole run. 3cb2bf44 shares evenly, and no send waits 0.3 s. URGENT=1 shows the same with urgent messages of 60 KB, whose
room requests share: those then time out, even to an idle server. Receivers that never pause starve as many. CONTROL=1 has six threads, for all of which there is room.

## Cause

Cause (read): src/client/waiters.cpp. Followers are sorted by `WaitWish::line`, which for room begins with the peer's id (`wish_for_room`).
`Waiters::serve` always tries the lines from the lowest up, and `leave_others` makes the lowest the next lookout. A thread that is served comes
straight back to the front, so whatever room is freed goes to the low ids again. Nothing goes by who has waited longest.
