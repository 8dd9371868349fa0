# With an `event_resolution` of a second or more, `freshest` could be stale, unreliable or short of a runner-up for that long

- Rank: 3
- State: fixed
- Found by: the simulator, once it drew resolutions of 1, 5 and 20 s
- Promises: K19, K22, K24
- Test: the simulator's seeds, of which one in ten now has such a resolution
- Cost: Above a resolution of 400 ms, claims are made as often as at 400 ms

## How it showed

Ten of 1,400 seeds failed `unreliable` or `stale freshest`, all among the 150 or so with a long resolution. One had event 4 of a subject, a second after a worker knew event 19.

## Cause

A claim that nobody nominated waited for the subject's next interval. [The audit](long-resolution-delays-heir.md) made up for only some of those.

## Fix

It waits for at most 400 ms, the most that an unset resolution reaches. Then 251 fresh seeds with long resolutions all passed. The ten were not traced one by one.
