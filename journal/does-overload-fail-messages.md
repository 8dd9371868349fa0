# Does overload fail messages?

On 125 real machines, `hearsay bench --whole-job` counted 89,159 failed messages with 8,000 workers and 406,609 with 16,000, with no fault. Promise 7 says that overload costs only time.

But the benchmark waits only 10 s for the last outcomes. Then its workers close, which fails all that is still under way, and it counted those like any others. It now reports `failed_by_cause`.

## Runs

Each is one run of the whole job on a busy host, pinned to the cores named. "Long" raised the last deadline to 155 s.

| Machines, workers and rate | Starved by | Deadline | Wait, p99 | Failed |
|---|---|---|---|---|
| 5, 320, 1,000 | Four cores for all | Usual | 13 s | 0 of 3.7 million |
| 20, 640, 500 | The same | Usual | 16 s | 0 of 3.8 million |
| 20, 1,280, 250 | Two cores for all | Usual | Infinite | **3,663,190, all at the last deadline** |
| The same | The same | Long | 55 s | **0** of 3.8 million |
| 18, 576, 150 | One machine's core also has 12 spinning processes of its agent's priority | Long | 0.1 s | 0 of 1.7 million |
| The same | It has 3 that outrank the agent by 11 steps of nice, for 20 s | Long | 15 s | 0 of 1.7 million |
| 36, 288, 700 | Four cores, and 21 machines lose power for 12 s | Long | 0.3 s | 0 of 775,000 between healthy workers |
| The same | Four cores, and 26 machines restart in turn and then freeze for 7 s | Long | 2 s | 0 of 268,000 between healthy workers |

So the only failures that could be reproduced are the benchmark's own. That fits the real run with 8,000 workers, where one machine's median wait was 15 s. The real runs cannot be sorted afterwards, and the next ones will say.

One real way for overload to fail messages is fixed: [a restart at the workers' priority](bugs/busy-restart-fails-messages.md).

## Not explained

- An independent driver saw 149 and 36 of 460 million messages end `unknown` between healthy workers, amid faults. The last two runs did not show that, but they had a 400th of the messages.
- With 1,280 workers on two cores and agents that could not raise their priority, the fleet did not start in 120 s. Each worker that waits in `open` tries 40 times a second, which is the likely cause.
