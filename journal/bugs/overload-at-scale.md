# On hundreds of real machines, overload and churn left receivers behind, failed messages and made rows old

- Rank: 2
- State: open
- Found by: the project's own runs on real machines
- Promises: messages wait under overload and do not fail; the age of rows
- Test: `Overload.OneAgentThatFallsEverFurtherBehindFailsNothing` in tests/sim/overload_test.cpp, expected to fail
- Cost: none

## How it showed

None of these is shown to be mended.

These were seen [on 125 real machines](../stand-in.md) of two cores. They have no test.

- With 64 workers a machine, the stalest row was 9 s old, and 69 s under churn. Restarting a tenth of the agents made the p99 about a second, for two seconds.
- With 128 workers a machine, the fleet fell ever further behind, and messages failed. With 64, they failed under churn, and in one calm run where some machines had lost half of their CPU.
- Under churn, one poll in ten was unusable. Among machines that were short of CPU, up to a third were when calm.

These were seen [on 500 one-core machines](../restarting-an-agent.md). They have no test.

- A recorded fault run left the two busiest receivers up to 8 s behind, still so about 30 s after the last fault. It [could not show](../pulling-rows.md#rows-that-are-left-over) whether rows that are asked about keep up.
- Under churn with 8 workers each, some receivers never caught up, and messages between healthy workers were refused or failed. [The likely cause](../falling-behind.md) is mended on one host.

These were seen on real machines with 0.3.0 or earlier, and have not been run there since. They have no test. [The journal](../known-at-0.3.0.md) has each.

- A recorded fault run on 1,000 one-core machines failed: healthy channels stalled for up to 52 s, and some messages ended `unknown`.
- On 500 machines, one healthy receiver fell 9 to 12 s behind with no fault, and a few fetches failed while a third of the machines had no power.
- A scattered one-way cut slowed healthy pairs for over 9 s.

## One cause, in the simulator

A turn takes all the work that came during the last. So the turns of an agent that cannot keep up grow until buffers and windows are full, and it sends nothing during one. Once it has been silent for `delivery_timeout`, its peers fail their messages as for a paused machine. It is not shown that the real machines failed so.

We tried limiting a turn's departures to what had fitted in half a second. These are single runs of 30 s on 26 machines, with 100 messages a second from each worker.

| Slow agents | Failed | With the limit | Longest turn, s | With the limit |
|---|---|---|---|---|
| One, with a tenth of a core and messages 100 times as dear | 7,151 | 0 | 7.0 | 3.0 |
| Three such, stalled half of the time, amid restarts | 23,663 | 5,181 | 13.0 | 15.0 |
| One, with 0.2% of a core | 4,372 | 4,623 | 5.0 | 5.5 |

It was not kept, since it mends one case of three. Arrivals need a limit for each turn too. With all 26 agents slow, or with turns of under 2 s, nothing failed.
