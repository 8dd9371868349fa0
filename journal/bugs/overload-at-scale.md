# On hundreds of real machines, overload and churn left receivers behind, failed messages and made rows old

- Rank: 2
- State: given up
- Found by: the project's own runs on real machines
- Promises: messages wait under overload and do not fail; the age of rows
- Test: tests/bugs/behind-machine-never-resumes.sh, expected to fail, which CI does not run. It stages the saves and `resume` alone. `Overload.AnAgentThatIsSwampedAllAtOnceFailsNothing` in tests/sim/overload_test.cpp, for the part that is fixed
- Cost: none

## How it showed

None of these is shown to be mended.

These were seen with 08c64f8c in [two recorded fault runs](../recorded-runs.md#on-500-again-with-ticks-and-without) on 500 two-core machines, a tenth of which lost 0.6 core or more to their hosts. They have no test.

- Ten machines, with under 0.3 core idle, were still behind 32 s after the last kill. Their channels were held up for as long, until `close` gave up with `unknown`. No sampled message timed out once only workers were being hurt.
- About 40 of their workers did not get their last version saved, and over 25 that had restarted never got a sure answer about their state.
- One repeated question in 18 got a row that was over 5 s old, or of unknown age. No stated age was false.
- Leaving out the ticks changed none of that.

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

## What was mended, and what was not

One cause that the simulator shows is [fixed](fixed/long-turns-fail-messages.md): turns that grew until an agent seemed paused. It is not shown that the real machines failed so, and none of those runs could be repeated.

That limit began only after a long turn, so an agent that was given 18 times what it could do still failed messages. [Every turn's work on messages is now bounded](../bounded-turns.md), which mends that. Other work is not, and of the runs above only the two with 08c64f8c came after it.
