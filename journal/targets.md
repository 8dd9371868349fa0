# The target: a fleet that never holds still, on machines as they come

Real monitoring fleets deploy several times a day, lose machines, and run on shared hosts that take their CPU away. Hearsay keeps its promises there, but not its speed.
On 499 real machines, nine in ten are half idle, while **a machine that falls behind makes its own trouble worse**, and stays seconds behind. [The measurements](where-the-time-goes.md) have the evidence.

## The job

The job is unchanged. Carry the fleet's messages, each with its sender's knowledge, while the coordinator and the dashboard ask. **The number is the p99 wait** from a message's intended send time
until `receive` returns it, with TLS on and every promise checked. A refused or failed message counts as infinitely late. The load is that of `hearsay bench --whole-job`, in three zones of one region.

**The fleet** is 8,000 workers on 1,000 two-core machines, each worker sending 2,000 messages a second, within the default memory bounds. If 1,000 cannot be had, take the most that can, and say so.
On 500, run both the brief's 4,000 workers, and 8,000 at half the rate. **Churn** is `--churn`: 0.3% of the workers start each second, a tenth of the machines are replaced, and every agent is upgraded.

## Figures

Hosts change a p99 twofold within minutes, so judge by ratios within one visit, and leave no slow machine out. The **limit** is a bare forwarder in one hop, and the **floor** is the same on the fleet's grid.
Polls are **usable**, and workers **healthy**, as the benchmark counts them. The rows for the worst receiver and for refusals may set apart a machine that keeps under half a core, or that its host or network stops for over `delivery_timeout`. Report those too.

| | 3cb2bf44 | Must | Goal |
|---|---|---|---|
| **The fleet, calm**: p99, against the limit's | 2.2 | 1.5 | 1.1 |
| p99.9, against the limit's | 10 | 3 | 1.5 |
| p50, against the floor's | 1.5 | 1.3 | 1.1 |
| The worst healthy receiver's p99, less its machine's longest measured stop | 3 to 18 s | 1 s | 300 ms |
| Healthy workers' messages that are refused or fail, in any case down to the zone | 5,000 to 170,000 a run | None | |
| Usable polls, likewise | 87 to 100% | 99% | 99.9% |
| The worst second as the load starts | 1.2 to 1.8 s | 400 ms | Twice calm |
| Churn: the worst 5 s, against calm | 4.4 | 2 | 1.3 |
| A zone is lost and returns: the worst second, against calm | Refusals | 4 | 2 |
| A new machine serves after | 4.3 s | 3 s | 2 s |
| The highest load with no refusal and a p99 of 200 ms, against the job's | Under 1 | 2 | 3 |
| The agent's and workers' CPU a message, against 3cb2bf44's | 31 µs | 0.85 | 0.65, which is twice the roofline |
| The whole machine's, likewise | 48 µs | 0.95 | 0.75 |
| **A starved machine** : goodput at ten times its capacity, against that capacity | 0 to 0.5 | 1 | |
| Its recovery, against what its backlog needs | Often never | 2 | 1.2 |
| **Dense**: 65 two-core machines of 128 workers at 125 a second | Up to 800,000 with no outcome | None, and a p99 of 500 ms | 100 ms |
| **Dense**: one agent of 32 workers at 2,000 a second, among 8,000 scripted ids: its thread's busy share | Two thirds | Half | 64 workers fit |

The figures in docs/benchmarks.md for one machine, for light loads and beside ZeroMQ and NATS must not get worse. Nor may 40,000 scripted workers' cost and memory.
