# Rationing wake-ups before a machine is full

**None of this is in the source.** It is speed work that real machines never confirmed, so it was taken out before it was released.

## The problem

On [125 real machines](stand-in.md) with 128 workers on two cores, the fleet fell ever further behind, and 0.8 to 5% of messages failed. The median machine had half a core idle.
About ten slow hosts did not. There the workers' sleeps cost as much CPU as the agent, which waited for a core 40 to 50% of the time.

[The ration of wake-ups](one-busy-machine.md#falling-behind) was meant for that, and had three gaps.

| Gap | Now |
|---|---|
| Only a deadline within 2 ms of the last timeout shared a timer. At 250 sends a second or fewer, most are further apart | So does one within a grain, which is up to 6.4 ms |
| The ration began at 75% busy and was whole at 95%. Machines fell behind with 1.5 of two cores busy | From 30% to 70% |
| Weight gives the agent its share of a core, but not at once: since Linux 6.6 a running worker may finish its slice | The agent asks for slices of 0.3 ms, which from 6.12 lets it go first |

## What each gains

Single runs of 8 s with 64 workers a machine, in this order. Each of the middle rows includes the one above it.

| | p50, ms | p99 | Worst receiver | Agent, µs | All CPU, µs |
|---|---|---|---|---|---|
| Before | 12.7 | 143 | 3,909 | 28.3 | 57.2 |
| The wider grain | 12.3 | 64 | 454 | 27.7 | 55.6 |
| From 30% busy | 14.1 | 61 | 780 | 26.0 | 47.6 |
| Short slices | 14.5 | 49 | 178 | 26.1 | 47.6 |
| Before, again | 11.3 | 47 | 222 | 27.0 | 55.5 |

The first and last rows span nearly every p99, so only the CPU is a result: a seventh less, for 2 ms of the median.

With all three, no message failed with 128 workers (a p99 of 2.5 s), or under churn with 64, where 8,388 had just failed without them. That is one run each.
All of these trials also had [a change to bases](trials/no-base-for-late-sessions.patch) that was not kept, so they do not show that these three are enough.

## Wrong guesses

- We blamed the agent's pacing and its grants, since the median machine was not full. The slow hosts' profiles showed neither.
- Short slices had [gained nothing](wake-ups.md#workers-share-their-timers) on 32 cores, where a woken thread often finds one idle. Their gain on two is still within the noise.
