# What routing can still take off the wait

On 499 machines the typical message spent 7.6 ms waiting for slots, and the slowest 1% waited at starved machines. We tried four rivals on real machines, and **kept none**.
All runs are `--whole-job` on two cores. Stolen time is the median machine's, in cores. Waits are in ms.

## What the counters say

A segment takes whichever of its dimensions sends next, so its first slot should cost it under 1 ms. It costs 2.6. Our guess was that a third of the machines are shunned as relays, so that it must wait for a dimension that avoids them. That turned out to explain only 0.6.
An earlier trial of `handicap_share` at 0.16 had changed nothing. By the stolen times it shunned the very same third, since only handicaps above the median count.

**Starved machines already relay almost nothing.** Four of the five slowest passed on 13 to 377 segments a second, where the fastest half passed on 50,000 each. Their time goes on their own messages, so no route can give it back.

## On 499 machines

One run each of b8012b47, trained, with the resolution fixed at 1.6 s. The bare forwarder on the same grid had a p50 of 14.0.

| | Stolen | p50 | p99 | First slot | Relays' slots | Wires | Whole machine, µs a message |
|---|---|---|---|---|---|---|---|
| As it is | 0.15 | 15.4 | 87 | 2.5 | 3.9 | 3.3 | 46.9 |
| Shun only from 32% of lost time | 0.19 | 16.7 | 111 | 1.9 | 4.0 | 4.0 | 47.5 |
| A square, with two hops and 3,600 frames a second | 0.19 | 20.9 | 192 | 3.2 | 3.3 | 3.7 | 55.7 |

With the resolution left open the p50 was 18.7, on hosts that took 0.21.
Shunning fewer takes 0.6 ms off the first slot, and the slower relays put it back.

On other hosts an hour later, d27613da had p50s of 17.3, 15.3, 16.7 and 15.9, beside a forwarder's 9.8. **That is 1.65 times, so the target of 1.3 is missed**, though the one run above met it.
With slots doubled only under 0.1 of a core idle it had 14.5 and 15.8, and p99s of 97 and 92 against 74 to 114. One of those two runs refused 72,000 sends, so the default stays.

## On 65 machines

Two runs each, in mirrored order. [The patch](trials/relay-rivals.patch) applies to 5120e669.

| | Stolen | p50 | p99 | Whole machine |
|---|---|---|---|---|
| As it is | 0.14, 0.16 | 9.0, 9.8 | 41, 76 | 45.2, 45.8 |
| Slots doubled only under 0.1 of a core idle, not 0.45 | 0.11, 0.08 | 8.7, 7.9 | 39, 47 | 45.9, 45.4 |
| Shun from 20%, and call a link slow 7 ms later | 0.23, 0.20 | 11.3, 10.6 | 155, 76 | 45.9, 45.1 |
| A quarter more frames, for segments that have just missed their slot | 0.16, 0.21 | 8.8, 9.8 | 52, 73 | 51.4, 51.4 |

**The first six runs lie within 0.3 ms of one line: 6.2 ms, and 22 more for each stolen core.** So those two rivals show no effect at all. Second chances are 1 ms under that line, but cost the machine 6 µs a message, and its CPU is the target that is further off.

## Not built

- **Slots that fit the round trip.** A slot is already twice the typical wire. A shorter one needs more frames, which is what second chances and the square paid for.
- **A starved machine as a leaf, with a few links.** Its thread spends a quarter to a third of its time in the kernel, which bounds the gain, and each of its messages would make one more hop.
