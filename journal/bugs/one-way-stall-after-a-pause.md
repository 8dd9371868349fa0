# One way between two machines stalls for 10 s after a paused agent goes on

- Rank: 2
- State: given up
- Found by: an independent tester (a model), chaos
- Promises: O1, O5
- Test: none, since it could not be staged
- Cost: none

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

Not traced. One guess is that the pause was taken for a round trip, so that `SendStream::timeout` was about 10 s when a piece was lost. Against it, later messages should have drawn an acknowledgement sooner.

That guess is wrong as it stands: `Delay::note` limits a sample to twice the usual delay and 100 ms. The delay that all lanes share can still make a timeout of up to 15 s, but only after many long samples.

## Attempts

We staged those faults on 36 simulated machines, with random sides, and with all agents starved in about half of the runs. In 40 seeds, every message had its outcome within 1.5 s of the last fault or its send.

Forty more seeds added messages of up to 60 KB, links to machine 21 at 50 KB a second, and agents with 2 to 10% of a core. The latest message came 0.76 s after the heal. But lanes' timeouts did reach 4.6 s, so the shared delay can make long ones under these faults. A lane whose window is full sends nothing that would draw an acknowledgement sooner.

So we built a fix for that guess: five times a second, a timeout is brought forward to what a fresh one would be, if that saves 0.5 s. To try it, we raised a machine's round trips to between 1 and 2.5 s, healed its links, and lost a message of 300 KB. Over 36 such runs the worst wait fell from 3.65 s to 2.58 s, and none came near 10 s without it. It was not kept: it does not explain this stall, and it adds probes where a fleet is short of CPU.
