# One way between two machines stalls for 10 s after a paused agent goes on

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), chaos
- Promises: O1, O5
- Test: `Lanes.ALossIsFoundSoonOnceALongQueueHasGoneEvenIfNothingFollowsIt` in tests/sim/lane_test.cpp
- Cost: a lane whose round trip is over a second sends an empty probe each second

## How it showed

`SEED=1162 tests/chaos/run build grid` failed `healthy_channels_move` at `b280cae9`, on a host with a load of 120. Its proxy stalled for at most 324 ms. Three more runs of that seed did not show it.

| Second | What happened |
|---|---|
| 0 to 4.8 | Agent 27 is paused. Worker 19 sends worker 27 two messages at 0.7 |
| 4.8 to 6.0 | The fleet is split, with both on one side |
| 6.1 to 8.0 | Links to machine 21 are slow |
| 9.9 | All is healed |
| 15.6 | Worker 27 gets those two, and its first outcomes from 19 since the pause |

Messages from 27 to 19 flowed from second 5.0 on, and 3, 21 and 25 reached 27 meanwhile. Nothing was lost, repeated or reordered.

## Cause

Traced in one later run, with a print in each agent. A lane had stood for 6.3 s with a route, 8,946 bytes to send, and its window at the least, 2 KiB. Its own smoothed round trip was 2.5 s, left from the faults, while the delay that lanes share was down to 44 to 107 ms. A lane whose window is full sends nothing until `SendStream::timeout`, which adds four deviations to that round trip. That channel was held up for 10.0 s.

We had first guessed so, and wrongly dropped the guess because `Delay::note` limits each sample. That only slows the rise.

## Staging

The chaos driver was patched to pause agents 7, 14, 27 and 34 for 4.8 s, split the fleet for 1.2 s, and slow the links to 21, amid the random faults of `grid` for 10 s. It allowed 2 s to recover, in place of 5. Of 18 runs, six held a channel up past that, and three had a stall of about 10 s, which was one way where we looked. All six were among the runs whose proxy stalled for over 280 ms. On three shared cores the whole fleet starved, which shows nothing.

## Attempts

We staged those faults on 36 simulated machines, with random sides, and with all agents starved in about half of the runs. In 40 seeds, every message had its outcome within 1.5 s of the last fault or its send.

Forty more seeds added messages of up to 60 KB, links to machine 21 at 50 KB a second, and agents with 2 to 10% of a core. The latest message came 0.76 s after the heal. But lanes' timeouts did reach 4.6 s, so the shared delay can make long ones under these faults. A lane whose window is full sends nothing that would draw an acknowledgement sooner.

So we built a fix for that guess: five times a second, a timeout is brought forward to what a fresh one would be, if that saves 0.5 s. To try it, we raised a machine's round trips to between 1 and 2.5 s, healed its links, and lost a message of 300 KB. Over 36 such runs the worst wait fell from 3.65 s to 2.58 s, and none came near 10 s without it. It was not kept: it does not explain this stall, and it adds probes where a fleet is short of CPU.

That fix could not have helped, since a fresh timeout is as long. The last attempt is another: five times a second, a lane that has bytes in flight, a route, and over 2 s to its timeout sends an empty probe, whose answer corrects the round trip. Five staged runs passed with it, but the host was calmer, with stalls of at most 234 ms, and such runs had passed without it too.

## The fix

A lane that has bytes in flight, and has sent nothing for a second, sends a probe. Its answer corrects the round trip before it is asked what was lost. In the test a loss was found after 6.5 s, and is now within 1.1. The staging on real processes was not run again.
