# Simulator seeds that failed in long sweeps

A seed gives the same run only on its own commit. Of 20,000 in a row on 05039e0, from 100500001, seven failed. None showed lost state or a false outcome.

| Commit | Seed | Check | Cause |
|---|---|---|---|
| 05039e0 | 100515249 | `order` | [Fixed](bugs/fixed/stale-mark-admits-moved-sender.md) |
| 05039e0 | 100513788, 100518659 | `feed age` | [Fixed](bugs/fixed/recount-puts-off-missed-change.md) |
| 05039e0 | 100519087 | `stale freshest` | [Fixed](bugs/fixed/expired-message-dated-as-query.md) |
| 05039e0 | 100519430 | `stale freshest` | [Fixed](bugs/fixed/lost-outsider-not-replaced.md) |
| 58b5d21 | 114000369, 114003815 | `unreliable` | [Fixed](bugs/fixed/new-worker-doubted-too-long.md) |
| 58b5d21 | 114006286 | `clock` | [Fixed](bugs/fixed/late-frame-makes-up-pause.md) |
| 05039e0 | 100507445 | `false state flag` | [A clone's wall clock passed for a pause](bugs/fixed/wall-clock-ahead-looks-like-pause.md). Such a machine now counts as having been suspended |
| 05039e0 | 100511842 | `stale freshest` | The check was wrong. It allowed an age 50 ms, where the promise is a round trip for each hop, and this way had four of up to 19 ms. It now allows the greater |
| 41a954f | 103002659 | `unreliable` | The check was wrong. With three left out it demanded a reliable first answer, where the manual allows a second for rows that nobody had asked about. It now allows that second, once for each row in 10 s |

The commits of 106005258, 101000729 and 105000723 were not kept, so those cannot be run again.

## The last sweep

It ran 25,750 seeds, and three failed. None showed lost state or a false outcome. The 100,000 that were meant were not run.

| Commit | First seed | Seeds | Failed |
|---|---|---|---|
| 701f55d | 120000001 | 5,750 | 120003141, `unreliable` with three left out: [fixed](bugs/fixed/late-objection-lasts-too-long.md) |
| 701f55d | 123000001 | 5,000 | None |
| 6356b1c | 121000001 | 5,000 | 121001974, `freshest`: [fixed](bugs/fixed/dead-holder-comes-back.md) |
| 9b7f2dd | 122000001 | 6,000 | None |
| bbfd2f1 | 124000001 | 4,000 | 124001375, `held up` for 3.1 s: [fixed](bugs/fixed/sweep-starves-spilled-reader.md) |

Seeds 110001195, 110001209, 111001023, 112000815 and 114100160 failed on commits in between, all but the first as `unreliable`. They were not traced.

## After the fleet record

Six commits ran 14,538 fresh seeds while much else was changing, and 26 failed. A few more failed in runs with chosen faults.

| Check | Cause |
|---|---|
| `missed state` | [A backup from a fleet of one](bugs/fixed/outgrown-backup-decides-alone.md) |
| `stale freshest`, and by its signs one `copies` | [A listener's link](bugs/fixed/listeners-link-outlasts-its-boot.md) |
| `unsaved state` | [No file led the founding](bugs/fixed/no-file-leads-the-founding.md) |
| `unsaved state`, three times | Most witnesses had empty disks, and a machine that had not booted gave no such reason. It does now |
| `copies`, with chosen faults | A worker published just after its move, and no writer spread that version. Its old machine now does |
| `order`, twice | An original's kept queue was read after its clone had read on. It cannot know, so the manual's exception grew |
| `unreliable` in a calm fleet | Not traced. The claims' code has been replaced since |
| `false flag` as 74 machines start | By reading only: the checks began as the last machine caught up, before its word had spread. Left as it is |
| `reload`, six times | The simulator chose bounds that `fleet check --after` refuses |
| `no progress` and `lost state`, twice each | Its operator gave up before the second write-off or the recovery that the manual asks for |
| `unsaved state` among 39 | Its entries were a 64th of the real size, and so took ten changes each |
| `cause` twice, `clock`, `unreliable` | The checks were wrong about a worker that a recovery left out, a holder that had booted, part of a greeting, and machines that only the record had |

The simulator's operator used to recover the record whenever it was stuck and any witness was off, which could hide any stall. Now it takes an agent's advice and too many lost disks, or the loss of half of the witnesses.

Of 600 fresh seeds of `--churn`, two failed, both by the traces on what the manual allows. In 5122 a cut-off original opened a worker below its clone's number. In 5056 one member of a set died and the other two booted, and the operator never wrote the dead one off. It now does, and an original's numbers need only differ from its clone's, which 720288 also met. In 720325 an agent started after its id had been reused, and failed with `bad_config`. It is now `evicted`.

## After clerks and beats

On `9ecfb1d3`, four of nearly 1,500 fresh seeds failed.

| Seed | Check |
|---|---|
| 880000249 | `feed age`: claims were called a second behind without need. [Fixed](bugs/fixed/recount-overflows-its-tail.md) |
| 880000303 | `waited`: a message took 6.8 s, and said 0.4 ms. [It was dated by a clone's clock](bugs/fixed/message-dated-by-clones-clock.md) |
| 880000964 | `stale freshest`: an answer lacked what a holder had known for 3 s. [Fixed](bugs/fixed/deaf-clerk-keeps-its-subjects.md) |
| 880001297 | `held up`: a message took 1.7 s. Its 64 KB were sent again from the start, after its session was reset and had waited 0.5 s for memory. A trace confirms that `SlowShare` gave up two sessions after 0.2 s each, for machines that it had not yet timed. But sparing a resuming session from another that resumes made it 1.9 s: the pool holds two such records, and each takes 0.2 s or more at a start. Not mended |
| 7400006 | `held up`: a message of 38 KB took 1.6 s among 70 machines, with no fault under way. It fails at b8012b47 too, for another message. [The credit for bulk had spiralled down](a-saturated-agent.md#credit-for-bulk). Fixed |

One run of the lone agent among 5,000 scripted machines, on an overloaded host and an earlier commit, had 63,000 messages missing and 27,000 damaged or out of order. [The script was at fault](one-agent-among-scripted-machines.md#a-loss-that-was-the-scripts).

## 16,000 seeds on `0127566e`

Of 12,000 from 930000001 and 4,000 from 900000001, 14 failed. No sweep of 20,000 has passed. A bug's file names its seed once it is mended.

| Seeds | Check |
|---|---|
| 930007280 | `missed state`: [fixed](bugs/fixed/small-fleet-grows-past-its-file.md) |
| 900002458 | `wrong holder`: a subscriber's floor was below a holder that it did not list |
| 930002928, 930011250 | `copies` and `no progress`: [fixed](bugs/fixed/lost-history-is-awaited.md) |
| 930009216 | `no progress`: 38 machines were still taking up a backlog of files 5 s after the heal, at 0.2 s an entry. Not traced further |
| 930003424, 930008597 | `stale freshest`: a deaf clerk still beats, and so gets no deputy |
| 900003784 | `stale freshest`: `unheard_for` was 0.33 s too long after messages that expired. [Fixed](bugs/fixed/given-up-message-is-not-dated.md) |
| 930000897, 930009240 | `stale row`: whole rows arrived, and the asker's copy stayed old. [Fixed](bugs/fixed/rows-name-dropped-bases.md) |
| 930004551, 930009374 | `feed age` |
| 930001134, 930008469 | `unreliable` in a calm fleet. Fixed: [a stalled session](bugs/fixed/old-round-trip-hides-a-loss.md), and [a way of 16 hops](bugs/fixed/probation-never-ends.md) |

A seed takes 1.5 s of CPU. About a quarter of that is the checks' reading of mailboxes, and the rest of the profile is flat.

## Fixes that were reverted for a while

`9889764f` and `501a6463` mend the `feed age` and `wrong holder` seeds above and the deaf clerk, and `289df5d2` the `missed state`. With them, three tests had failed:

- `OldFleets.StartAtTheLeastBoundsOfTheSecondRelease`, [since the view grew](bugs/fixed/returned-holder-is-missed.md).
- `SavedOnTwo.AddedMachinesDenyNothingThatTheFirstTwoSaved`, which grew a fleet in a way that `289df5d2` forbade.
- Seed 93 of `scarce`, as `wrong reader`. That was [an older bug](bugs/fixed/exact-answer-rests-on-old-proof.md).

Seeds 73100114 (`feed age`, on `2d91180c`) and 947000079 (`clock`) are not traced.

## 1,900 seeds on `b280cae9`

Of 1,500 from 990000001, three failed, and one of 400 with `--churn` from 991000001. None is traced to its cause.

| Seed | Check |
|---|---|
| 990000282 | `waited`: a message took 0.2 s and said 10.2. [Fixed](bugs/fixed/waited-is-seconds-too-long.md) |
| 990000253 | `stuck record`, with more disks lost than it survives. An agent advised a recovery, in words that the simulator's operator may not know |
| 990001250 | `unsaved state`, also past that limit. Among three machines, one was called slow again and again |
| 991000143, `--churn` | `agent failed`: it stopped for a later copy of its machine |

Seed 771000052 failed on `75c22ded` as `unreliable`. On commits that were not kept, 7710179 failed as `missed state` and 977 as `wrong holder`, before the fixes that they resemble.

On a swamped host, `test_big_state` once counted 9,685 samples as lost. Its tally gives up after 10 s without progress, so that may be a stall. It is not traced.

Seed 266 of `PauseLookalikes` failed on `4b176f39` as `unreliable`. The check was wrong. The asker had just met a clone whose wall clock was ahead, and rightly doubted its own clock for 400 ms, where the check allowed 300. It now leaves out those 400 ms, from when its own model finds such a clone.

Seed 925 then failed as `cause`, and that check was wrong too. A machine that had lost its record held its own worker back, and rightly called it `machine_unheard`. The check allowed that for a held worker only if another machine held it.

## Two later replays

Seed 880001524 fails on `879dc418` as `reused`, and is no case of the manual's exception, as we had guessed. Machine 0 came back with an old disk, whose record lacked two moves. A print in `check_names` shows that machine 1, which had no record, told it of both, as counts that were only in its file. Machine 0 dropped those because it had a record, and started both workers under their first numbers.
That is [a bug](bugs/fixed/old-disks-undo-a-move.md) that `3db1f542` mended an hour later. `MovedAmongTwo.ItsOldHomeWithAnOldDiskGoesByTheFileOfAPeerThatHasNoRecord` now stages this form of it.

Seed 53000004 failed as `stale freshest`. It is [fixed](bugs/fixed/mute-machine-lacks-its-own-holder.md).

## Three more

Seed 53001040 was reported as failing, with no commit, check or options. It passes, also with `--churn`, on `0161bea6`, `e31393ad`, `dea67287` and `f6827c54`, the commits around that sweep, and on `e31393ad` with the check that it had replaced. So it probably failed on a tree that was never committed. It is not traced, and must not count as fixed.

Seed 7129, with faults that retire and move, failed as `watch` with a needless `missed`. The check was wrong: the asker had heard two machines of four, and was judged by the three that were left. The worker's old home was unheard too, which the check now allows. Seeds 92000024 and 91003638 then failed so on `ed01f921`. The check now also remembers when the asker last reached no more than half of the fleet that it then had.

Seed 54000030 fails on `7487c7ca` as `unreliable`. In a new fleet of three, one machine lost its power and disk 40 ms after its start, before the other two had a record with it. They then hear two of three, and are reliable only in view. That is the manual's `minority` for two booted machines of a joinable fleet. The product is right: two empty disks with an old file look the same, and a reliable `silent` would omit all who had joined since. The check now allows it for exactly two machines of a joinable three, neither of whose lives the record names, and still demands `reliable_in_view`. Chaos's `silent_is_usable` has no such excuse. It would take two reboots, and the third machine unheard for over 2 s after them.

Seed 92002131 fails on `ed01f921` as `false flag`: 1.55 s after a start of 35 machines with the smallest pages, a worker's state is listed as `machine_unheard`. A clean start counts as joined all along once every agent has caught up, but only then does an agent ask when its workers were last heard. The check now gives that question the simulator's usual 5 s from the agent's start.

With those changes of the checks alone, all four seeds pass on `ed01f921`.

Of the 600 fresh seeds from 770001, 770110 and 770474 fail with `no progress`: a change of the fleet is not complete. They ran on the product of `c483e142`. The first was [the simulator's](bugs/fixed/starved-turn-outlasts-the-heal.md), and the second [a stall](bugs/fixed/growing-pair-misses-that-third-is-level.md).

## A sweep of ed01f921

Of 8,000 fresh seeds and 2,250 with `--churn`, 13 failed. All but one are traced.

| Seeds | Failed as | Were |
|---|---|---|
| 91000303, 91002962, with `--churn` | `removed` | [A cut in a fleet of two](bugs/fixed/cut-pair-removes-running-workers.md) |
| 91000335, with `--churn` | `removed` | [A link that stayed estranged](bugs/fixed/caught-up-machine-stays-estranged.md) |
| 92000160 | `copies` | [A giver that died](bugs/fixed/dead-giver-leaves-two-copies.md) |
| 91001045 | `no progress` | [A seat that was not yielded](bugs/fixed/retired-third-is-safe-to-stop-too-soon.md) |
| 91001350, 91003735, 92002274 | `watch` | [A booted watcher](bugs/fixed/booted-watcher-misses-start-after-move.md) |
| 91002670 | `stale freshest` | [The check's](bugs/fixed/unknown-age-beside-a-wall-gain.md) |
| 91003638, 92000024, 92002131 | `watch`, `false flag` | The checks', as above |
| 91003057 | `clock` | Not traced. A machine doubts its ages just as its links are reset, and the check knows of no gain |

## An excluded answer in a calm fleet

Seed 830012058 fails as `unreliable` on 5e80dff8, with or without the trial of readers' stamps. It passes on 3cb2bf44, where it takes another course.
An observer asks about a subject's third incarnation by name, and leaves out three of its four holders. The answer names the fourth, rightly, with event 23. But the last canvass had omitted that incarnation, so its floor is still 50, which is what two of those left out hold. Nothing then proves that no other has more than 23, and the doubt is `excluded`. No answer is wrong. Whether the next canvass would have ended the doubt was not tried, and nothing was changed. It is [a known issue](bugs/excluded-holders-doubt-old-incarnation.md).

## The chaos run `stuck`, with seed 20121

It failed `old_state_is_listed` on 3cb2bf44, and the check was wrong. Worker 9 was paused for 6.2 s, with a `spill_quota` of 1 MiB, and worker 10 died 2.1 s into that. The five answers that were printed came 0.12 to 0.25 s after worker 9 went on, and took the messages of worker 10 that had waited. The manual counts an accepted message as heard.

The check already excused a reader's start. It now excuses the end of a reader's pause for as long, but only with a lowered quota, and only if that reader then read a message of the dead worker. On the same record 65 of the 76 answers are still judged, and hold. With the default quota nothing changes.

## A tenant that did not publish again

`--churn` seed 941500415 fails as `unsaved state` on 194552ac, and the simulated worker was wrong. A fleet of two waited for a recovery after a boot. A worker published meanwhile, and such a version is never confirmed: `wait_for_copies` tells it to publish again. The plain simulator's workers do that, but those of `--churn` waited for good. They now publish again when told to, and the time allowed still counts from the first try. That seed then passes.

## A newcomer that was not listed

`--churn` seed 7720026 fails as `missed flag` on fa8460e1, and the product was wrong. That is [fixed](bugs/fixed/last-owners-life-hides-newcomer.md), and the seed passes.

## A reply that was sent too late

Seed 941005770 fails as `held up` on 194552ac, and the check was wrong. A request timed out at a busy asker, though its reply had been sent 1.9 s before. That was first put down to a full queue of replies, and the check excused every busy asker.

A second reader (a model) printed that queue: it held 17 of its 36 KB. The reply was sent 2 s after the request's deadline, and a reply expires at its sender 1 s after that. The check now excuses only a reply that is sent over half a second after the deadline, and no busy asker. That seed passes. A queue that really fills would still fail the check, and none has been seen to.

## The second reading of four other changes

The same reader found these as strict as their promises, by reading alone.

| Change | Why |
|---|---|
| `unsynced` counts an era from a state folder that was moved aside | Only for the boot that synced it, and no higher than it had |
| `false flag` lets a machine abstain about its own worker | Only to its own askers, in an answer that is not reliable, while it is joined to no other |
| The operator recovers on the latest founding | The manual leaves that choice to the operator. No seed now tries the other |
| `unsaved state` waits while files of copies are replaced | Only after three different disks were lost within 3 s, where the promise bears two |

## A worker that was never removed

`--churn` seed 941502627 fails as `progress` on 194552ac and 1d088cd4, and the product is wrong. That is [a known issue](bugs/moved-worker-that-never-opens-stays.md).

## Other seeds of 194552ac

| Seeds | Failed as | Were |
|---|---|---|
| 941006387 | `two homes` | [The product's](bugs/fixed/file-moves-unrecorded-worker.md) |
| 941002714 | `missed state` | The operator's. A lone machine was founded again, grew to two, and then got a backup of its first founding. Both records were at entry 10, and the operator recovered the older. The manual says to choose the history to keep, so it now takes the later founding |
| 8810195 | `no progress` | The operator's. It recovered on a machine that its own record lacked, and ignored the refusal. It now tries one in service |
| 941002643, 6330217 | `false flag` | The check's. A machine was cut off before it could ask when its workers were last heard, and [abstained](rules/unknown-is-not-never.md) in an answer that was not reliable |
| 8810064 | `unsynced` | The check's. A state folder was moved aside without a reboot, and the next agent went on in the era that this boot had synced there |
| 8850084 | `unsaved state` | The check's. All three machines had their files of copies replaced, nine times in 3 s, and each must then be admitted again. The check took those for sound disks. It now asks for no save within 3 s of more than two such losses |
| 941000463, 941004499 | Over 300 s of CPU | Only large, with 156 and 150 machines, on a busy host. The first passes in 212 s, with a flat profile. The second passes in 331 s with the limit lifted. The limit is unchanged |

Seeds 8810195 and 8810064 have `--machines` 1 and 2, and `--faults old_disk add_machine move_worker cut_pair`. Seed 6330217 has `--machines 3 --faults clone_machine step_clock power_loss isolate cut_pair pause_agent kill_agent`. All seven pass with the changes: 8850084 on 493999ea, and the others on 194552ac.

## The second reading of three more

By reading alone, none is looser than before.

| Change | Why |
|---|---|
| Churn's workers publish again after a recovery | They do so on the same sign as `wait_for_copies`, and the time still counts from the first try |
| Chaos recovers only for disks that are still lost | The new condition implies the old. A lost disk of a retired machine no longer counts, which could fail a sound run but pass no unsound one |
| `clock` takes no ended boot for a clone | It only takes away excuses for time that was made up |

## Seeds of 44f64ac1

Seed 952000073 fails as `watch`, with a `missed` that the check took for needless. The check was wrong. The watcher had been among 18 machines of 38 for 2.5 s, and eleven retirements then made those a majority. The check remembers such a time, but looked only when that machine asked, and it had not. It now also looks whenever a cut or a machine comes or goes. That seed then passes. A second reader (a model) found that as strict, by reading: the condition is the same, comes from the simulated network, and excuses only a `missed` that was not needed.

Seed 952004050 fails as `stale freshest`, with an `unheard_for` that is 1.2 s too long. The check was wrong. A message that had been on its way for 2.3 s brought its sender's newest event, and the manual adds that time. But another worker had learnt the event 5 ms earlier, as a neighbour's message arrived, so the check allowed only a question's 0.8 s. It now also allows the time of the subject's first own message with that event. That seed then passes. The same second reader found that as strict as the manual: it counts one message, from its true departure, and excuses no age that is too short.

## The chaos run `one`, with seed 24578

It failed `saving_goes_on` on 19884eab, and the driver was wrong. It had wiped the disk of a lone machine, which then [waits for `fleet recover`](bugs/small-file-denies-saved-state.md), and logged that. The driver followed only the advice for larger fleets, both before and after its count of disks was narrowed.

It now recovers a lone machine too, if it took that disk, the machine is still not admitted, and the log advises it. That seed then passed, as did 1, 2 and 3, of which two needed the recovery. No rule changed.

## Three seeds of 44f64ac1 that were too slow

None gave a wrong answer. No bound was changed, so they still fail.

| Seeds | Failed as | Were |
|---|---|---|
| 952005491, 952006766 | `no progress`, `held up` | [Large values that crawl](bugs/large-values-crawl-in-simulated-grid.md). Not traced to a cause |
| 952005626 | `no progress` | A fleet of 71 was founded 0.9 s after the heal, with a backlog of files that retire 19 machines. It decided an entry every 0.14 s without a stall, and was done after 5.2 s, where 5 are allowed. With more time the seed passes. Seed 930009216 was alike |

## An original whose agent was down

`--churn` seed 952501738 fails as `incarnation` on 44f64ac1, and still does. No number was used twice. A clone started a worker while the original had no agent, and the original's next agent granted a lower number 1 ms before it learnt of that. It is [the known limit of a restart that needs no witness](bugs/original-starts-below-its-clone.md), which the manual excepts only for a partition. The known issue now names this case too. The manual's exception and the check are as narrow as before.

## The last seeds of 44f64ac1

All of these still fail, and no check was changed for them.

| Seed | Fails as | Is |
|---|---|---|
| 952013147 | `watch` | The product's. A machine rebooted just as it was retired, and some watches were told `missed` twice for that one boot, probably since the retirement clears the note of its last boot. A spare `missed` only makes a watcher ask again. It fails no other check |
| 952013351 | `false flag` | The product's. Just after the heal, a machine listed its own workers' state as `machine_unheard` for a moment, in a reliable answer. By its signs that is [the second recall](bugs/fixed/second-recall-looks-unheard.md). It fails no other check |
| 952017734 | Over 300 s of CPU | A fleet of 153 machines, like the two that were only large. It was not run to its end |
| 952019847 | `cause` | **Not traced.** A worker that had never started was called `machine_unheard`, though its machine was heard, while too few witnesses were in reach |
| 952019999 | `clock` | The check's. c7 rebooted, its wall clock was stepped by 50,484 s, and it then greeted c3, which was rightly unsure of that time. Why the check had not noted the gain is not traced |

A model that wrote none of them read the newest forms of `held up`, of `memory_bound` and of the lone machine's recovery. By reading, each is as strict as its promise.

## Seed 480: a write-off that only one file had

A fleet of three wrote one machine off, by a file that reached one of the other two. Both of those then lost their disks, and the record with them. The agent without that file waited for the third, and logged that the file must be copied to every machine. The simulated operator ignored that, since it had already written the machine off. It now does as the log says, after the heal, and the fleet is founded again. No check was changed.
