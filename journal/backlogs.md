# Backlogs beside other traffic

While one queue fills to 10 million messages and drains, the other messages' p99 should stay within
20%. It rose by 95 to 142% while filling, and by 5 to 81% while draining.

The budget chosen here has since given way to [grants of room](granted-room.md) at the same pace.

## The cause

The disk was the first suspect, and was innocent: its work is on another thread. The sender's loop is
closed, so it runs until something is saturated, and that was its agent, which spent about 90% of
its time in turns. Every other message between the two machines then waited behind up to 2 MiB in
the lane that they share. The overflow ring also filled faster than it was written, and
up to 2 million of the 10 million messages were sent twice.

Waits are summed by whole seconds, so the figure for draining includes the end of the filling.

## The choice

A message for a reader that is far behind gains nothing by arriving sooner. So a channel with over
32,768 unread messages draws on a budget of bytes, one for each pair of machines. The sender's agent
knows the depth from its own marks, so nothing was added to the wire. A reader that catches up lifts
the limit within a millisecond or so, and always has work meanwhile.

One run each of 3 million messages, on a busy host, where the others' p99 was 1.2 ms before:

| Budget, MB a second | 60 | 100 | 200 | None |
|---|---|---|---|---|
| Filled a second | 236,000 | 388,000 | 773,000 | 2,215,000 |
| Others' p99 while filling, ms | 0.46 | 0.76 | 0.95 | 2.07 |

The budget is 200 MB. Its price is that a backlog grows at most that fast, even on an idle link.

## The result

`hearsay bench --test backlog --messages 10000000 --rate R`, on a quiet host with 32 cores. The
others' p99 in ms, as the range of three runs:

| Rate | Before | Filling, unpaced | Filling, paced | Draining, unpaced | Draining, paced |
|---|---|---|---|---|---|
| 2,000 | 1.28-1.31 | 2.54-3.15 | 0.99-1.05 | 1.37-2.36 | 1.36-1.38 |
| 10,000 | 1.76-1.81 | 3.13-3.77 | 0.83-1.44 | 1.81-3.15 | 1.75-1.79 |
| 200 | 0.40-0.47 | 2.69-3.10 | 0.89-0.95 | 1.94-2.54 | 1.44-1.55 |

The waits fall while it fills because the backlog's bytes earn frames, so the agents stop batching.
At 200 a second nothing is batched to begin with, and the target is **missed**. Several machines that
feed one backlog each have a budget of their own, and that was not measured.

## What did not help at 200 a second

One run each of up to 4 million messages, where the p99 before was 0.4 to 0.5 ms.

| Tried | Result |
|---|---|
| Never sending in slots; the agent at nice 0; yielding between refills | No gain |
| Bursts of 16 KB every 60 µs | 0.6 ms in the steady seconds of filling, against 0.8, for twice the frames |
| A budget of 10 MB a second | Still 0.6 ms, so no pace meets the target |
| Refilling 32 KiB a turn, not 128 (three runs of 10 million) | 1.6 to 2.0 ms while draining, against 1.3 to 1.8 |

Two busy loops beside the ordinary load did not move its p99, so the host's scheduler is not the cause. The worst second is the
first of the filling, at 3 to 5 ms: the sender is not paced until it has heard how deep the queue is.
