# Among 40 simulated machines with few frames to spend, values of 64 KB take seconds

- Rank: 3
- State: open
- Found by: the simulator, with seeds 952005491 and 952006766 on 44f64ac1
- Promises: none by the letter: it misses the simulator's bounds on time
- Test: none, but those seeds
- Cost: none

## How it shows

In the first seed, which has no fault, a snapshot of 67 workers takes 5.6 s where 5 are allowed. The 55 values of up to 11 KB come within 0.3 s, and the 12 of 15 to 64 KB one after another. All are right, and with more time the seed passes. In the second, a message of 65 KB takes 1.52 s where 1.5 are allowed, 5 s after the heal.

## What is known

The cause is not traced. Both seeds give a core 300 frames a second, a fifth of the default. With the default of 1,500 the snapshot takes 0.13 s, but that run also takes another course.
The asker's `resyncs` rose by two during the slow snapshot, as in [seed 880001297](../seeds-that-fail.md#after-clerks-and-beats), and `largest_unasked` was 8 KB. The second seed has a bulk window of 6.5 KB. Whether the default tuning can show it was not tried.

## Left to try

Print each grant of `Reassembly` and each session that `SlowShare` gives up, during that snapshot.
