# Seconds after a bad link mended, one machine's messages to another stood still for 3.5 s or more

- Rank: 2
- State: open
- Found by: an independent tester (a model), in [the check of 0.5.0](../independent-check-0.5.0.md)
- Promises: that all is normal again after an overload, and that asked rows keep up
- Test: none. It was recorded once, and 36 staged throttles did not repeat it
- Cost: none

## How it showed

On 44f64ac1, among five machines, m2's link was bad for 6.6 s, and m2 heard nobody for 5 s of that. Another still heard it, so that was most likely a throttle on its way in. The host's load was about 140 on 32 cores.

| Messages received, by second | 15 | 16 (mended) | 17 | 18 | 19 | 20 | 21 | 22 |
|---|---|---|---|---|---|---|---|---|
| m3 to m2 | 0 | 0 | 39 | 8 | 0 | 0 | 0 | 0 |
| m2 to m3 | 0 | 168 | 14 | 17 | 7 | 11 | 80 | 2 |
| m4 to m2 | 0 | 0 | 148 | 22 | 29 | 21 | 2 | 2 |

Two replies from m3 missed deadlines that were about 3 s away, and the rows between the two machines were up to 9 s old, as their ages said. A planned power loss then ended the stall. Nothing was wrong or lost in silence.
[An earlier record](../leads.md#since-3cb2bf44) had old rows in the same way.

## Cause

Not traced. One guess, by reading: `SendStream::timeout` caps its backoff but not its first value, which follows the round trip. After answers that took seconds, one lost segment would wait that long. TCP's own backoff on that one link would look the same.

## What was tried

One machine of five took in 100 or 500 kbit/s for 6.5 s, under a load above that. Of the messages sent a second or more afterwards, the slowest waited 2.6 s. With small payloads some waited over a second in 2 rounds of 12, and with a few of up to 1 MB among them in 13 of 24. Those pairs were mostly late both ways. 3cb2bf44 was not compared.
