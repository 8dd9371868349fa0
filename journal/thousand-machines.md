# A thousand one-core machines

## The questions

The record, the sets, beats and clerks have run among 1,000 machines only when all but one were scripted or simulated. The stand-in has the ids, but an eighth of the machines. So:

1. Does a fleet of 1,000 found its record and start, and how soon?
2. What are its calm p99 and the agent's CPU, where 0.3.0 had 72 ms with 4,000 workers? Do 8,000 fit the default bounds? Does the whole churn run?
3. Does the recorded fault run, which [failed two rules](real-machines.md#on-1000-one-core-machines), pass now?

No more than 500 machines could be had, so these were asked of 500 with 2,000 workers, and of 4,000 at half the rate. That does not answer them for 1,000.

## On 500

An untrained build of `0127566e`, one run each. The fleet founded its record and started in 6.4 s.

| Benchmark | p50, ms | p99 | Worst receiver | Agent, µs | Exact | Refused; failed | Usable `silent`; `freshest` |
|---|---|---|---|---|---|---|---|
| Calm, 2,000 workers at 2,000 a second | 22 | 59 | 339 | 19.5 | 100% | 0; 0 | 100%; 99.0% |
| The whole churn in 40 s, 4,000 at 1,000 | 33 | 1,736 | Infinite | 29.3 | 99.1% | 72,019; 298,770 | 87%; 97% |

All of those failures were at the last deadline, while the median machine was half idle. Only the leader's summary lines were kept, by our mistake.

### The recorded run fails two rules

Its script was not kept, so we followed `tests/chaos/one-host`, with no rejections and every failure dismissed. Five busy machines were paused in place of one. A cut took 4 to 7 s to apply or heal, and the third was off for 14 s in place of 7.
Of 546 million messages, none was repeated, reordered or lost in silence. No answer overstated, every worker resumed its saved state, and `calm_means_delivered` held.

| Rule | Failed | What the record shows |
|---|---|---|
| `healthy_channels_move` | 6,297 of 28,322 | [Mostly two busy receivers](restarting-an-agent.md), up to 8 s behind to the end |
| `rows_keep_up` | 372 of 560 | `knows(p, q)` was over 5 s stale. [Those answers said so](pulling-rows.md#rows-that-are-left-over), and the rule dates from before rows were pulled |

A run before it failed the same two. Its faults ended 18 s late, so it could be judged sound for only its last 8 s.

## Still to ask

Does [the fix for machines that stay behind](falling-behind.md) end the failures under churn? The recorded run should wait until its slow readers are understood, since one host still shows them.
