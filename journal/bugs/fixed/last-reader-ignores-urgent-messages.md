# A reliable `freshest` names the wrong last reader, or none, if the last messages were urgent or requests

- Rank: 1
- State: fixed
- Found by: an independent tester (a model)
- Promises: A5, A6, A8
- Test: `UrgentReadings`, and the simulator's `wrong reader`
- Cost: a canvass looks at two contacts of a worker that uses urgent messages

## How it showed

w0 sent an ordinary message to w1, and then an urgent one to w2. Both were read. Seconds later reliable answers named only w1. Nobody had read anything of a worker that only made requests.

## Cause

Claims, nominations and the ceiling on sends all went by the ordinary track alone. So did the simulator's record of who had read what, which is why it missed this.

## Fix

All go by both queues. Replies do not count, since the library reads them by itself.

An urgent contact has room for a reading of one earlier incarnation of the sender, where an ordinary one has two. It notes when it has dropped one, and an answer about that is then `forgotten`, unless a ceiling proves it.

**Two slips.** A nominee's claim could have more parts than an extract has room for, which ended its agent (seed 7613002). Urgent contacts were still folded with such a reading in them, which gave `forgotten` in a calm fleet (seed 7610122).

Two parts of the fix are in the library: the sender's count of sends, and the reading of an earlier incarnation. So an answer about workers with the library of 0b717b7d can still name an earlier reader. A second reader (a model) found that by reading.
