# Quick and steady CI

`.ci/run` took 33 minutes on 32 cores, in nine steps one after another, and two tests had failed by chance on a busy host.

## Time

Builds, linters and the simulator give the same verdict under any load, so they now run side by side. Tests of real processes keep real time, so they follow, one step at a time. They no longer share the host with the simulator either.

A whole build takes about 50 minutes of CPU. Precompiled headers looked like the cure, since parsing was 4.3 s of one test file's 6.7 s. They were not:

| File | Plain | With the standard library, fmt and its folder's libraries precompiled |
|---|---|---|
| `residents/contacts.cpp` | 3.0 s | 2.3 s |
| `channels/inbound.cpp` | 6.4 s | 5.4 s |
| `sim/keepers_test.cpp` | 8.4 s | 6.7 s |
| `cli/purge.cpp` | 13.1 s | 10.5 s |

That is a fifth, for 100 to 160 MB and 5 to 9 s in each target, so they were left out. `-O1` saved 4% on the test file.

## Tests that failed by chance

**`Overloads.SendersOfTheLargestMessagesAllGetAShare`** saw shares of 4.7 to 1, against a limit of 4. It passed 89 of 89 runs on three shared cores. The guess was that one stall marks a machine as slow, and costs it its share for long after. So one sender's agent was stopped early in the run, five times for each length:

| Stopped for | 1 ms | 100 | 300 | 600 | 1,000 |
|---|---|---|---|---|---|
| The most from any sender, when the least was 20 | 24 to 26 | 23 to 31 | 28 to 34 | 37 to 39 | 44 to 49 |

The guess was wrong: a sender loses only the time that it stood still. The whole run takes about a second, so the ratio was a bound on the host's longest stall. The test now goes on until the shares are within the limit, which lasting unfairness never reaches. `Overload.SendersOfTheLargestMessagesTakeTurns` holds the first half second to a ratio of 2, in simulated time. Two independent testers (models) found the new form looser, since unfairness that passes no longer fails it.

**`Processes.RestartsWithNoGapNeedNoCleanUpAndSpareTheSuccessor`** saw no reliable answer for 2 s amid ten restarts of an agent. That did not come back in 32 runs. By reading, the rule allows one agent 2 s to catch up, but the recorder ran that time on across restarts which fell between its polls. It now begins again with each agent.

At nice 10, on a host with a load of 50, the same test failed 14 of those 32 runs by another rule. Restarts took over a second, so the other machine truly called this one unheard. That bound stays: the test needs an agent that can start within a second.

**`test_a_lost_machine_and_its_return`** took a cell of which nothing was known for a fresh one, and could stop a machine before its rows had come. It now waits for them.

**Planted bugs that one seed in hundreds catches** are lost whenever the protocol changes. `owed_row_ignored` took 198 s, and then was not caught at all, nor by any of 13 mixes of faults. A staged test now catches it. So nothing shows at present that the simulator's `untaught` check can fail: it looks only at the end of a run, when later messages have nearly always taught the same.

**The scenario that restarts whole zones** wipes three of five witnesses within 3 s. In about one run of twenty, the record had admitted none of them again, and stopped as designed. It now recovers the record if an agent advises that. A second reader (a model) noted that false advice would then pass, so a second form waits for each admission and allows no recovery.
