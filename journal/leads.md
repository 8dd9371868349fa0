# What became of each known bug and lead

A model made this list by reading the journal, the history and the code. It ran nothing, but a tester later tried five of the leads. "Not tried" means that it found no record of an attempt. A lead is a suspicion, and may be no bug.

## The known bugs of 0.3.0

The numbers are those of [the record](known-at-0.3.0.md). "By the record" means that its own table and notes are the only evidence.

| No. | Subject | State |
|---|---|---|
| 1 | Stalls on 1,000 machines | Partly. One likely cause is [fixed](bugs/fixed/reader-never-catches-up.md). The run [held on one host](chaos.md#after-the-fixes-for-040). **Not tried** at that size |
| 2 | A hypervisor's pause | Partly. [Fixed](bugs/fixed/pause-outlives-neighbours.md) where neighbours reboot during it. Impossible for [its first moments](bugs/pause-first-moments.md), and [where only a wall clock shows it](bugs/fixed/wall-clock-alone-hides-pause.md) |
| 3 | A clone gets workers called `crashed` | Partly. The blame is [fixed](bugs/fixed/clone-blames-running-worker.md). Messages that had left still end `unknown` at once, as after a reboot |
| 4 | The only living reader is omitted | [Fixed](bugs/fixed/last-reader-turned-away.md) |
| 5 | A starved machine names a reader late | Partly. By the record, the answer is not reliable meanwhile. The delay itself: **not tried** |
| 6 | `silent` lists starved senders | Partly. [Fixed](bugs/fixed/silent-lists-senders.md) where the asker's machine took the message. [Impossible](bugs/fixed/starved-machine-looks-dead.md) where it was read elsewhere |
| 7 | Resets hide an unheard worker | [Fixed](bugs/fixed/resets-hide-unheard-worker.md) |
| 8 | `unheard_for` is too long | Partly. [Fixed](bugs/fixed/accepted-message-not-heard.md) after a wait for room. After a reset it can still be too long by the message's time on its way |
| 9 | A worker crashes its agent | [Fixed](bugs/fixed/scribble-crashes-agent.md). The workers' group can [still fill the run folder](contradictions.md) |
| 10 | State is lost with fewer disks | Partly. One more case is [fixed](bugs/fixed/clone-and-new-file-split-fleet.md). The clone and the small fleet are [impossible](saved-state-limits.md). A `--safe-to-stop` that reserves: **not tried** |
| 11 | The upgrade from 0.2 | Partly. [Cut snapshots](bugs/fixed/old-snapshot-cut-short.md) and [old fleet files](bugs/fixed/old-fleet-file-refused.md) are fixed. State lost before the upgrade is [impossible](bugs/fixed/upgrade-loses-state.md) to get back. That 0.2 cannot read newer records: **not tried** |
| 12 | Saving waits for an operator | Partly. The waits after a joint power loss and after a boot are [impossible](saved-state-limits.md) to end. The wait for shunned machines is [open](bugs/fixed/shunned-majority-saves-nothing.md). Two machines added at once: **not tried** |
| 13 | Fetches failed on 500 machines | **Not tried** at that size. It [may be a true answer](saved-state-limits.md) |
| 14 | One receiver falls behind | Partly. One likely cause is [fixed](bugs/fixed/reader-never-catches-up.md). By the record, it did not show at 125 machines. **Not tried** at 500 |
| 15 | A scattered one-way cut | **Not tried** at 1,000 machines. By the record, it did not show at 125 |
| 16 | Asked rows go stale | [Open](bugs/asked-rows-go-stale.md) for starved machines. The cases with no fault, and the seed: **not tried** |
| 17 | A seventh keeper stays missing | [Fixed](rules/whoever-drops-a-claim-asks-again.md) |
| 18 | Keepers are `behind` after a cut | Partly. Two like causes are fixed: [one](bugs/fixed/recount-holds-up-a-gap.md), [two](bugs/fixed/keeper-behind-without-need.md). Its own seeds cannot be replayed on today's code |
| 19 | Unreliable too long after a start | Partly. The traced seed's cause is [fixed](bugs/fixed/repair-never-gains-on-log.md). The other seed: **not tried** |
| 20 | Senders far behind on gaps | Partly. Fixed for [a restart](bugs/fixed/many-gaps-turn-unknown.md), [a kill](bugs/fixed/full-run-dir-forgets-gaps.md), [the early purge](bugs/fixed/full-disk-purges-live-messages.md) and [the stalled reader](bugs/fixed/full-disk-gaps-stop-reader.md). A full disk can still purge, and a damaged one [can give `unknown`](rules/fates-are-kept-until-read.md). Sixteen full pages that hold up reads: **not tried** |
| 21 | Waits without limit | Partly. The stop is [fixed](bugs/fixed/hung-disk-blocks-stop.md). A hung disk still holds up spilled messages. Sessions that never answer: **not tried** |
| 22 | Numbers fall or repeat | Partly. The three cases are [impossible](saved-state-limits.md) to close. That page also has the fix for two changes of witness, and its limit |
| 23 | Five small wrong answers | Partly. Fixed: [`hold`](bugs/fixed/hold-refuses-second-hand-version.md), [the lasting `machine_unheard`](bugs/fixed/missed-incarnation-stays-unheard.md) (staged with an asker that was down) and [the wrong `crashed`](bugs/fixed/reboot-leaves-wrong-cause.md). The late timeout and seed 30000269: **not tried** |
| 24 | The check of copies | [Fixed](saved-state-limits.md#the-simulator). Its excuses are now the promise's |
| 25 | The check of `unheard_for` | Fixed, by the record. It allows only the promised bound, which is still the widened one |
| 26 | The deadline for outcomes | Partly. By the record, a backlog excuses a channel only while it moves. The cap of 40 s stays |
| 27 | The benchmark's scorer | Partly. By the record, one excuse is narrowed, and the others are the promise's. The two unexamined runs: **not tried** |
| 28 | `sparse` | Refuted by reading, by the record: the check is as strict as the promise. Not changed |
| 29 | Other eased checks | Partly. By the record, two are tightened. The excuse for `news` in an agent's last step stays |
| 30 | Chaos on a busy host | Open. All variants [held once](chaos.md#after-the-fixes-for-040) on a shared host. A search for the cause: **not tried** |
| 31 | A case that fails under load | Open. By the record, it passed twice under load, but its limit still depends on the host |
| 32 | Gaps in testing | **Not tried** |

## The leads of 0.3.0

These are [the record's leads](known-at-0.3.0.md#d-leads), one to a row, and then five from a review of the core.

| Lead | State |
|---|---|
| Messages expire early beside a starved or paused agent | Partly. The suspected cause is [fixed](bugs/fixed/stalled-direction-expires-the-other.md). Those runs again: **not tried** |
| A message that expires unsent teaches nothing | Partly. [Fixed](bugs/fixed/expired-unsent-teaches-nothing.md), unless its sender is lost first. [Open](bugs/fixed/full-queue-withholds-expired-knowledge.md) behind a full queue |
| A subject is listed as unheard after its reboot | [Fixed](bugs/fixed/rebooted-subject-listed-unheard.md) |
| The holder on a third machine is missing for 0.2 s | Partly. By the record, a test did not show it. A lasting case is [fixed](bugs/fixed/lost-outsider-not-replaced.md). While the subject is busy: [**not tried**](contradictions.md) |
| Asked rows wait 6 to 9 s at 8 MiB | By the record, a test did not show it |
| Interest in rows lapses after an agent restarts | **Not tried** |
| A retired worker on a written-off machine opens and sends | Reproduced, and left. By the record, no promise forbids it |
| A retired sender's unconfirmed message keeps its contact | Partly. It [keeps nobody out](bugs/fixed/unconfirmed-retired-senders-block-new.md) now. Its memory at the least bound is [open](bugs/fixed/least-bound-has-no-room-for-backlogs.md) |
| `restore` ignores `newer` | [Fixed](bugs/fixed/partial-backup-restores-silently.md) |
| The upgrade's snapshot may precede the close | Fixed in words: the steps in [the changelog](../CHANGELOG.md#from-02) close the workers first |
| `Failures::take` loses failures without memory | [Fixed](bugs/fixed/outcomes-throw-loses-failures.md) |
| Failures go by thread, not by task | Fixed for [`outcomes`](bugs/fixed/python-task-erases-failures.md) and [`close`](bugs/fixed/python-task-close-erases-failures.md) |
| A retry on a file system with no journal | [Fixed](bugs/fixed/retry-without-journal-loses-state.md) |
| A keeper with a full disk stalls pledges | [Refuted by a test](saved-state-limits.md#leads) |
| A damaged spill needs a new number | [Fixed](bugs/fixed/spill-damage-forgets-read-messages.md): it needs none. The long cut was not staged |
| Dead senders block small messages at a small `spill_quota` | Partly. Dead senders [lose their turns](bugs/fixed/dead-senders-keep-their-turns.md). The small quota: **not tried** |
| Outcomes come at 3,500 gaps a second | **Not tried** |
| `is_refilling` causes wake-ups in a batching agent | **Not tried** |
| One observer's flood crowds out others' asks | **Not tried** |
| A thread for each host name passes the address limit | Partly. Their stacks [are smaller](bugs/fixed/metrics-pass-address-limit.md). Many names under the limit: **not tried** |
| `await_permit` holds off Ctrl-C and gevent | Fixed for [Ctrl-C](bugs/fixed/python-open-holds-off-ctrl-c.md) and [gevent](bugs/fixed/gevent-open-freezes-hub.md) |
| Review 1: C++ `close` confirms the message of a thread that threw | [Fixed](bugs/fixed/close-confirms-ended-threads-message.md) |
| Review 2: with a full run folder, a first message to a new receiver holds up all of its sender's later ones | Reproduced, and [open](bugs/fixed/full-run-dir-stops-sender.md) |
| Review 3: a `close` in a `finally`, or another task's `outcomes`, erases a failure | [Fixed](bugs/fixed/python-task-erases-failures.md) |
| Review 4: tasks that await `to_thread(worker.receive)` confirm each other's messages | Left as it is. It [needs `INDIVIDUAL`](bugs/fixed/python-anext-in-task-confirms.md), as the manual now says |
| Review 5: large messages to slow machines hold all stream memory | [Fixed](rules/a-lost-machine-holds-nothing.md): `SharedPools.LargeMessagesToSlowMachinesHoldUpNoOthers` |

## Later leads

Independent testers (models) raised these while they tried the fixes. "Seen" is the tester's word.

| Lead | State |
|---|---|
| `may_lack` in src/ipc/state.hpp compares stamps alone. A seventh keeper with a later message under the same stamp may be missed | Reproduced, and [fixed](bugs/fixed/left-out-keeper-loses-tie.md) |
| After `close`, a worker's `knows(q)` can fall | **Not tried** |
| 256 unanswered owed rows may starve later ones | **Not tried** |
| Near the least memory bound, `gap_bytes` may keep an added worker waiting | **Not tried**. [The fix that counts gaps](bugs/fixed/gaps-outside-memory-plan.md) names such a wait as its cost |
| Prompt senders may be held back on a hung disk | **Not tried** |
| A retirement between a yes of `--safe-to-stop` and the stop may void a pledge | **Not tried**. A retirement [does end pledges](bugs/fixed/retired-word-revives-pledge.md), which are then made again |
| A watch may miss `came_back` after the silence threshold is raised | **Not tried** |
| An async generator stepped by `ensure_future(anext(g))` confirmed a message after its reader was cancelled | Reproduced, only where the same generator is stepped again as a task. The manual says that the next step confirms |
| At a round trip of 2.3 s, a reliable `silent(1s)` listed running workers as `machine_unheard` | Reproduced in 7 of 7 runs, and left. The far machine's word really stopped for over a second, mostly under BBR, and the manual says that this looks like death |
| At a one-way delay of 2.4 s, a reliable `freshest` passed its 2 s bound by 0.4 s | [Reproduced](bugs/fixed/far-holder-passes-bound.md) |
| A handle that read a fleet file which was then withdrawn stayed unreliable for `silent` and `health` | Seen, and left. It is [a fix's cost](bugs/fixed/middle-file-gives-all-clear.md): open the handle again |
| A retired worker on a written-off machine opened and sent, with true outcomes | Seen, and left. By the record, no promise forbids it |
| On a link with a round trip of 2.3 s, an agent once logged that large packets were lost, though none was dropped | **Not tried** |
| `wins_ties` may be wrong if a silent keeper's place goes to a worse claim with the same stamp | **Not tried** |
| `hears_too_few_to_vouch` counts an old write-off that is not accounted for as a lost disk | **Not tried** |
| A withdrawn retirement that reached one keeper may stop a publisher among three from saving | **Not tried** |
| Another fleet's `spill/` is not moved aside | **Not tried** |
| The chaos checker's `has_late_reader` also excuses 2 s for a successor that read only messages which had been accepted before | Read by a reviewer. It is a little wider than the promise, and was not narrowed |

## Leads from the testers of 0.5.0

Nobody has followed these.

| Part | Lead |
|---|---|
| Python | 5,000 greenlets that wait in `request` take a whole core, since each polls. That is speed alone. `request(timeout=inf)` raises `InvalidArgument` |
| The pipeline | Without zones, an aggregator, its keepers and both copies of a sample can share a machine. The ingest's exit code ignores failures during its close. A recovery asks only the first coordinator |
| Edits | `fleet add worker` lost its id to a join in 4 of 33 tries, and exited with 0. An offline move on a file that is two moves behind is dropped with no log line |
| The record | With `joinable`, a rebooted survivor of three had not started 20 s after both write-offs. `discard-unclaimed` does not confirm its record |
| Messages | Past 64 gaps, `join_two_gaps` may shorten a timeout. With over 380 servers, dead requests may stay open. Among 36 machines under reboots, healthy channels took up to 2.9 s |
| Answers | `ends_of` names a channel by its newest message, but counts all of it. Polling over 256 third incarnations may leave some `awaited`. `last_counted_` does not outlast a restart |
| Paused machines | Where four of five machines were paused by turns, and the pauses overlapped, the ages of one machine's earlier holds stayed 0.13 s short, also for its own askers. A second run showed it too. Promise A4 excepts stopped clocks, but the manual says that a neighbour which ran on ends that. The cause is not traced, and the tester's stand-in for stopped clocks is not ruled out |
| Run folders | A mailbox or `state` file that was cut short stayed so until its agent restarted, with no log line |
| Long ways | In the simulator, at a round trip of 1.4 s or more, a cut of 4.8 s failed its message as `unknown` in 15 of 16 seeds. A dial that began during the cut is waited out. Four more one-way delays mostly mended a like staging, but pass the stated time by which a real cut fails messages. It was not tried on real processes |

## Since 3cb2bf44

- An independent tester's record on a1340f76 (seed 80471) had 2 of 2,021 rows older than their stated bound, 3 s after packet loss. 3cb2bf44 passed that seed, and two further seeds passed. The host was very busy. Both rows crossed between m3 and m4, and were last fresh in the middle of a fault of 2.5 s on m3's link: loss, a throttle or resets, which the record does not tell apart. Each was given with its age, so no answer was wrong. That was only read from the tester's report, and not staged again.
- By reading, a dropped copy whose block could not be read, or was taken over by an unsynced write, may be found again by a later scan. [Both are closed](logs.md#what-failed). Neither has been staged.
- With `HEARSAY_PLANT=as_logs`, on a tree just before 442f51c1, seeds 5100046 and 5100249 failed as `spinning`. In the first, a deaf machine with full lanes sets a session's timer a few microseconds ahead in every turn, and no code of logs is at work. Pages in its lanes may still be the occasion. Seed 5100073 failed as `clock`, after two clocks stepped around a boot. None is traced further: that tree was not kept, and all three pass on 442f51c1 itself. So did 259 seeds from 5100001 on a later commit.
- On 46502176, `--failover` seed 6200382 fails as `named pages`. The simulated `copies` keeps cached blocks beyond a cut, which Linux drops. It now drops them too, which made that seed pass.
- Simulator seed 830012058 fails on 5e80dff8, and passes on a1340f76. [A right answer was called unreliable](seeds-that-fail.md#an-excluded-answer-in-a-calm-fleet), and that is [open](bugs/excluded-holders-doubt-old-incarnation.md).
- A recovery that undoes a retirement let that sender's message come twice. That is [fixed](bugs/fixed/revived-senders-message-comes-twice.md).
- Simulator seed 731004016 fails as `no progress` on 65840bdf. It is stuck, and not slow: a retired third witness was scrapped before it had yielded its seat, so no machine can be added, and the log named no write-off. That is [a bug that was fixed since](bugs/fixed/growth-waits-with-advice-that-names-no-write-off.md). The seed was traced on its own commit, and not run with that fix.
- Seeds 62058391, 62058409 and 843028489 once timed out. They have 37 to 40 machines, and pass in 34 to 88 s on a busy host. That was on a later commit than theirs, which was not noted, and with the trial of readers' stamps.
- Chaos `requests` with seed 11060 failed `saving_goes_on`. Its faults take most witnesses' disks, after which the record [must wait for a recovery](bugs/fixed/replaced-pair-runs-on.md), which the driver did not make. It does now, and that seed passed.
- `OldDiskWithoutRecord.KeepsItsCopiesAsideWhereTheyOutliveNoSave` failed with 16 of 30 values of `HEARSAY_RIG_SEED`, only in its count of unclaimed copies. Its disk had five old incarnations, since a dropped one is not blanked. Most likely the count was four only where the member's record lagged behind the save, so that the index took the copies first and kept four. That was not confirmed. The fetch was right either way.
- Two lines of faults.md were called possibly weaker than at 3cb2bf44. Neither is. Expiry went by the machine's own clock then too, with no wait and no mark: the wait of up to 1.2 s is new, and is in the changelog. An old home can send after its successor opens only if a `take_over` was wrong, which the promises then excluded whole.
- Seed 485 failed as `clock` on 56792a9f, by the check's fault. An agent had read only two greetings of a neighbour's boot, and forgot it when the next boot spoke. A third greeting came a second late, with a wall clock 368 s ahead, so the agent rightly called that time unsure. The check now allows that, and still excuses no added time for it. It may be the cause of 5100073, which was not rerun.
- A second reader (a model) saw more in that case: the dead boot can pass for a clone. That was real, and is [fixed](bugs/fixed/dead-boots-greeting-makes-up-pause.md).
