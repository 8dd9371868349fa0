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

One real way for overload to fail messages is fixed: [a restart at the workers' priority](bugs/fixed/busy-restart-fails-messages.md).

## `unknown` amid faults

An independent driver saw 149 and 36 of 460 million messages end `unknown` between workers that it called healthy, while other machines were restarted, lost or cut off. All of the 149 had arrived. Its records were not kept.

These are all the ways to `unknown` in the code.

| Way | It needs | By overload alone? |
|---|---|---|
| The timeout | No route to the receiver's machine for `delivery_timeout`, or no room there for a grown fleet | No. Silence is excused while there is a route. And messages that had not left would be `not_delivered` beside them |
| A status that says `forgotten`, or is past what left | A reboot, move or clone at either end | No |
| A status that says `ended` | The receiver's end, with a message read and not confirmed | No |
| A stranded channel | The receiver's move | No |
| A full table of outcomes | Thousands of expired, purged or rejected messages | No |
| The sender's `close` | Its deadline | Yes, as promise 4 says |

So each needs a fault at one end. But that fault may come **after** the message has been read and confirmed, if the status has not left yet.

`AmidFaults` in the simulator stages that: 36 machines whose agents have 15% of a core, a quarter of them stalled for half of the time, and an agent killed or a machine lost twice a second.
In 25 runs with 3.9 million messages, 34 to 92 confirmed messages a run ended `unknown`. **For every one, the receiver's machine was lost afterwards.** A run's median time from the confirmation to that loss was 4 to 32 ms, and the longest 512, leaving out those whose agent had just been killed too.
At 16,000 messages a second, that makes some hundreds for each machine that is lost with no warning.

With `fleet_waits machines=125 zones=3 rate=300 weight=8 slowness=400 stalling=12 faulty=60 calm:1 cut:7 heal:4 off:7 on:4`, no message between the other machines failed in three runs.

That is our explanation, since it gives failures that are all `unknown` and have all arrived. It is an inference: we cannot check how the driver drew its windows round faults. It also means that a status must not be put off for long to save bytes.

## Not explained

- With 1,280 workers on two cores and agents that could not raise their priority, the fleet did not start in 120 s. Each worker that waits in `open` tries 40 times a second, which is the likely cause.
