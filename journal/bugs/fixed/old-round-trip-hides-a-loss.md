# A session stalls for seconds after a slow path has healed

- Rank: 3
- State: fixed
- Found by: the simulator
- Promises: none
- Test: `Lanes.ALossIsFoundSoonOnceALongQueueHasGone`
- Cost: none

## How it showed

`unreliable` in seed 930001134 on 0127566e. Five seconds after the heal, a clerk's canvasses still lacked one machine's answer. That machine had written it within 20 ms of the question. The first guess, a subscription that had lapsed, was wrong.

## Cause

A bottleneck had raised the lane's round trip to 2 s, and one piece of 73 bytes was lost. A piece counts as lost once it is four deviations older than one that arrived. Quick answers keep the deviation as large as the mean, and the full lane got only four of them a second.

## Fix

After each sample, the mean is at most four times that sample and 250 ms, and the deviation half of that. Applied to that session alone, so as not to change the run before it, this sent the piece again at 10.5 s, and the seed passed. Without it, the answers had not come by 13.5 s.
