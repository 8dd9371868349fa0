# A host that is full of small messages can have a p99 of 0.2 to 0.6 s, where the last release had 12 ms

- Rank: 3
- State: open
- Found by: a model, timing the release
- Test: tests/bugs/new-sessions-throttle-live-load.sh, expected to fail, which CI does not run. It stages the likely cause. `hearsay bench --workers 128 --rate 27000 --pattern uniform --payload 128 --warmup 1 --seconds 2`, on 32 idle cores
- Cost: seen at 3.5 million messages a second on one host, where nothing was lost

## How it showed

08c64f8c had a p99 of 207 to 621 ms in four runs of six, and of 8 and 11 in the others. 3cb2bf44 had 6 to 12 in all six, [in turn with it](../one-host-at-the-release.md#beside-zeromq). Two of the four lost no CPU to their host. The medians were alike.

## Cause

It is not traced. The runs were short, so it may be a backlog from the start of the load that lasts past the warm-up. Longer runs, and loads between 2,000 and 27,000 a second, were not tried.
