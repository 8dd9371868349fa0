# One way between two machines stalls for 10 s after a paused agent goes on

- Rank: 2
- State: open
- Found by: an independent tester (a model), chaos
- Promises: O1, O5
- Test: none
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

We staged those faults on 36 simulated machines, with random sides, and with all agents starved in about half of the runs. In 40 seeds, every message had its outcome within 1.5 s of the last fault or its send. So nothing was changed.
