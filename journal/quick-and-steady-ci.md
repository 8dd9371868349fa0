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

**`test_a_publisher_is_told_when_its_copies_cannot_be_made`** failed 39 of 72 runs at nice 19, on a host with a load of 50. It took a machine away as soon as all three were heard, which can be before the record's first entry, and that needs every witness. The fetch was then rightly unsure. The program's tests now wait for that entry when they boot a fleet, and it passed 48 of 48 runs. `PublishedState.BadCallsAreRefused` had the same race, in 11 of 20 runs on a starved core.

**`test_a_crash_loop_is_flagged_although_the_worker_is_up`** found a stall in its reader's history, under ASan at a load of 130. Its fleet now has a `silence_threshold` of 60 s, and `EveryCrashOfALoopIsCountedThroughRestartsOfAgents` holds in simulated time that crashes make no stall at the default. In that run, the twenty commands of **`test_waiting_messages_are_left_for_the_next_program`** outlasted the 30 s for which its senders waited. They now wait for an hour.

**`NoneIsRefusedForOutcomesThatAreAllDelivered`** took a passing `no_room` for the refusal that it looks for. In 60 runs of it and its sibling on a busy host there were 14, and each ended with no outcome read. They now try again after that code alone, so `outcomes_unread` or a lasting refusal still fails them.

**Two failures under TSan at a load of 240** were no races. `Connections.NeitherSpinNorTakeTheLastDescriptors` took 1.2 s, so its callers' grace of 100 ms had run out, and the last was rightly dropped. It now bounds the drops by the time that has passed. A first form froze the clock, and an independent tester (a model) showed that it then missed a spin.

In `chaos.short`, messages to one worker waited for 4 s. Its journal shows no receive that timed out in 7 s: it was starved, and for seconds took only one message for each that it sent. `healthy_channels_move` assumes a reader that keeps up. The test is unchanged.

## A hang limit that a slower host could reach

CI failed once in the busy half of `asan`, which passed here, and only the end of its log was kept. We first guessed ctest's timeout, but the step had taken its usual share of the time. The tests that draw their own seeds passed 100 times.

The simulator ends a seed after 300 s of CPU. Under ASan, seed 5 of `scarce` takes 245 s here, and CI's host took about 1.45 times as long over each step. That is the likely cause, though not a proven one. The limit is now five times as long with sanitizers, and the log ends with whatever failed.

## A test that measured the host

`Fd.NeverStallsALoopThatReadsOneMessageAWakeUp` failed in all three builds of one CI run, at about 81,000 of its 100,000 messages in 90 s. It inferred lost rings from the total time, and so allowed about 900.
It now takes the alarm out of the descriptor, so that one lost ring stops it for good. With one ring in a thousand dropped on purpose, which the old form allowed, it failed at message 5,607. Counting the wake-ups by the alarm was the other option, but those depend on the host too.

## Batches everywhere

Parsing was 69% of one protocol file's compilation. Three targets were barred from unity builds, since the planted simulator replaced single objects and the simulator's tests shared private names. It now builds its three layers again whole, and each test file has a namespace.
On a loaded host the protocol's 155 files took 1,233 s alone, and 315 to 808 s in batches.

The linter takes the same batches: 34 s for eight files, where one of them alone took 13. Its analyzer skips included files unless the path has `UnifiedSource` in it, and two checks see only the main file, so files that they concern also go alone. A planted null dereference, unused alias and unused `using` were each reported.

## Two failures by chance that are not traced

Each came once on `b280cae9`, and not in over 120 runs of that test alone.

- `test_a_task_that_forgets_to_settle_is_told_too`: the receiver closed with the message unsettled, and its sender had no outcome in 60 s. That may be a bug of the product.
- `Allocation.NoneWhileSendingReceivingRefusingOrAsking` counted one allocation. A guess is that the record's first entry renewed the names meanwhile.

## `cli.test_record_is_truth`

It failed once on CI's host, and the log was lost, so no cause is proven. It passed 12 runs with six to eight fleets on one core, slow syncs and late starts. It failed only once agents also stalled at random, for up to 1.2 s. These were found:

| Race | Found by | Now |
|---|---|---|
| [A joiner took a new port at each try](bugs/fixed/joiner-changes-port-at-each-try.md) | Those runs | Fixed in the product |
| A machine came back at another address just after it was killed. A member hears it for 1 s more, or up to 2.75 s when short of CPU, and a joiner gives up after 1.5 s | Reading | The test waits until it has been unheard for 3 s |
| The status of an agent that was killed under a second ago passed for its successor's, which was then killed before it had moved the spill back | Reading | The test waits for the successor to listen |
| A sleep of 1 s stood for an entry on every disk | Reading | The test waits for that |

## Counting a message's instructions

CI had no figure for speed, since its host is shared. `perf stat` has no counters on these virtual machines, so `tests/cost/run` takes Callgrind's count of a simulated fleet, less the simulator's own functions. It takes 42 s of CPU.
With 144 workers every send is an event, and differences led the profile, at 26,202 instructions a message. That is not the job's profile, so the fleet has 288 workers: 19,043 at 3cb2bf44, led by `send_run`, copies and `Inbound::queue`.
It sees no cache miss, system call or cipher, which are over half of a real message's time.

## Races that a slow disk or a late answer opens

Running a test again seldom brings its failure back. Widening the window does: these were found with each `fsync` delayed by a preloaded library, or by stopping one process at the right moment.

| Test | Cause | Brought back | Now |
|---|---|---|---|
| `test_a_lone_founder_that_meets_another_history...` | The test's. The restored founder is sure a moment before its first own entry is on disk. If the others return in between, it has no other history, and rightly follows them | 0 of 24 plain runs; 4 of 8 with syncs of 150 ms | The test waits for that entry |
| `test_the_coordinator_doubts_a_state_while_a_later_ones_keeper_is_silent` | The example's. It looked for silent keepers when the answer came, not when it chose whom to ask. So if the best came back in between, it ended with the runner-up's older state | 4 of 4, with the runner-up stopped meanwhile, as the test now does | It judges by the time of the question |
| `test_a_line_that_is_added_by_hand_waits_for_a_disk...` | The product's. The log named the first machine that had yet to tell, which could be the running one itself, and kept any later reason back for 60 s | 4 of 4 with syncs of 100 ms | A new reason is logged at once |

The program's tests all ran once with syncs of about 60 ms, and those of the runtime, Python, Go, the dashboard and the pipeline with 30 ms. These are left as they are:

- Two tests of the coordinator wait to see a worker's newest version on three disks, while it publishes every 50 ms. With syncs of 60 ms that never holds.
- Under TSan at a load of about 85, `fleet check` took over 60 s in `test_bounds`, though a plain build needs 0.2 s of user time. In `chaos.short` the hot reader fell behind again.
- `Overloads.SendersOfTheLargestMessagesAllGetAShare`, whose check of shares is again made at the first 20 messages, saw 207 to 20 at a load of 60, in three times its usual time. It then passed 9 of 9 runs. By reading, a starved host makes a record take over 200 ms, and `SlowShare` lets a machine that stayed quick pass all that did not. That is not proven.

## Requests that timed out in the upgrade test

The first run of CI with requests in that test failed `calm_means_answered`: five requests were received, and timed out. A reader had been quiet for 1.5 s, and then answered 368 at once. Its count of sends rose by only 363, so `try_reply` had refused five for room, as it may. The recorder dropped those, and had already written them down as answered.

It now waits up to 2 s for room. The rule and the load are unchanged. With `--machines 3 --request-one-in 2 --quiet-share 0.4` the old recorder broke the rule 189 times in 141,795, and the new one never in 140,088. The last release's recorder has the same fault, so the test builds it with today's file.

A second reader (a model) found it as strict as the promise. A reply that still finds no room stays on record as answered, and so breaks the rule. Only a refusal for room, which the manual allows, no longer does. The chaos runs now make no call of `try_reply`. The variant `requests` passed with seeds 11060, 63101 and 63102.

## Why it takes 31 minutes, and not 20

These are of 08c64f8c on 32 cores, with a compiler cache that was warm for most files, and other work on the host.

| Busy halves | ASan | Tests | Lint | Installs | Trained | Other systems | TSan, upgrade |
|---|---|---|---|---|---|---|---|
| Seconds of CPU | 9,276 | 6,924 | 5,155 | 3,154 | 2,789 | 1,956 | 1,022 |

That is 30,276 s, or 16 minutes with every core busy, and it took 19. The quiet halves keep real time, and took 12 more, of which the three runs of the tests of real processes are nearly all: 195 s plain, 322 under ASan and 197 under TSan.
Twenty minutes needs either the two kinds side by side, which is what used to fail tests by chance, or fewer checks. Neither was taken.
