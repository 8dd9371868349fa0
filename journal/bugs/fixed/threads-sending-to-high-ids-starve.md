# Threads that wait to send get room by their receivers' ids, so some starve

- Rank: 2
- State: fixed
- Found by: an independent tester (a model)
- Test: `Waiters.AreServedByAgeWhateverTheirLines`, `test_a_task_that_has_had_room_lets_others_try_before_it_takes_more`
- Cost: The lookout sorts the heads of its lines at each wake-up

## How it showed

Promises C15 (api.md: "Threads take turns at a handle"), I4 (promise 7: under overload "every sender gets a share") and I1 (promise 6).

Steps: no fault, and default settings but for a small `spill_quota`, which spares the disk. 24 threads of one worker each `send` messages of 1 MiB to a receiver of their own, for 15 s. The receivers are alike, and take 20 ms a message. Each thread must get at least a tenth of the mean share. The first eight get nearly all, and the others wait for seconds, some for the whole run. 3cb2bf44 shares evenly, and no send waits 0.3 s. URGENT=1 shows the same with urgent messages of 60 KB, whose room requests share: those then time out, even to an idle server. Receivers that never pause starve as many.

## Cause

Followers were sorted by line, which for room begins with the peer's id. `Waiters::serve` always began at the lowest, and so did the choice of the next lookout. The tests of many threads counted wake-ups, and not shares.

## Fix

A wait for room has the time at which it began as its place. The lookout tries the heads of all lines by that, and the oldest succeeds it. The script's 24 threads then sent 474 to 508 each.

asyncio had the same fault by another cause: a task that was served sent again before those woken with it had run, and 24 tasks sent 1 to 216 each. Its next send now gives way first, and they sent 251 to 267. Goroutines were even already.

A new send still tries once before it joins a line. Refusing it while others wait would stop sends to healthy channels behind a stuck one.

Each test that is named above was seen to fail on 0b717b7d.
