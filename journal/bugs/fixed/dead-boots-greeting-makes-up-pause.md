# A dead boot's late greeting passes for a pause, so messages expire early with no clone

- Rank: 3
- State: fixed
- Found by: a second reader of the simulator's `clock` check (a model), by reading
- Promises: expiry is early only beside a clone
- Test: `UnsureTime.ADeadBootsLateGreetingIsNoPause`
- Cost: after a pause, a rebooted neighbour that greets and then sends no frame leaves that time unsure, and not counted

## How it showed

A neighbour whose wall clock is 368 s ahead greets, and dies. Its next boot has the right time, is heard, and then loses power. The greeting arrives 1.5 s late. On the rig, the machine added 2.7 s to its clock, and dropped a message that had a second left to live.

## Cause

A boot that is heard last was taken to have run last. It had run for longer than its successor had been missed, and its wall clock had gained, which is just how [a pause through a reboot](pause-outlives-neighbours.md) shows.

## Fix

A greeting has no date, but a frame has one, since it answers this machine's greeting. So an overlap counts only once a frame shows that its boot has run since the other was met. No earlier boot can show that, and a live one does so with its first frame. Until then the gain is unsure time.

| Option | Why it lost |
|---|---|
| Remember boots that only greeted | The late greeting may be the first that is read of its boot, as in the test |
| Order boots by their epochs | A boot that waits for its witnesses has none |
| Ask for a frame that was sent after the greeting was read | As safe, but a true pause would be counted a round trip later |

## Why the simulator missed it

Its `clock` check excused any boot that had started before the other was last heard, which every earlier boot has. It now also demands that the two really ran at once.
