# Simulator seeds that failed in long sweeps

A seed gives the same run only on its own commit. Of 20,000 in a row on 05039e0, from 100500001, seven failed. None showed lost state or a false outcome.

| Commit | Seed | Check | Cause |
|---|---|---|---|
| 05039e0 | 100515249 | `order` | [Fixed](bugs/stale-mark-admits-moved-sender.md) |
| 05039e0 | 100513788, 100518659 | `feed age` | [Fixed](bugs/recount-puts-off-missed-change.md) |
| 05039e0 | 100519087 | `stale freshest` | [Fixed](bugs/expired-message-dated-as-query.md) |
| 05039e0 | 100519430 | `stale freshest` | [Fixed](bugs/lost-outsider-not-replaced.md) |
| 58b5d21 | 114000369, 114003815 | `unreliable` | [Fixed](bugs/new-worker-doubted-too-long.md) |
| 58b5d21 | 114006286 | `clock` | [Fixed](bugs/late-frame-makes-up-pause.md) |
| 05039e0 | 100507445 | `false state flag` | [A clone's wall clock passed for a pause](bugs/wall-clock-ahead-looks-like-pause.md). Such a machine now counts as having been suspended |
| 05039e0 | 100511842 | `stale freshest` | The check was wrong. It allowed an age 50 ms, where the promise is a round trip for each hop, and this way had four of up to 19 ms. It now allows the greater |
| 41a954f | 103002659 | `unreliable` | The check was wrong. With three left out it demanded a reliable first answer, where the manual allows a second for rows that nobody had asked about. It now allows that second, once for each row in 10 s |

The commits of 106005258, 101000729 and 105000723 were not kept, so those cannot be run again.

## The last sweep

It ran 25,750 seeds, and three failed. None showed lost state or a false outcome. The 100,000 that were meant were not run.

| Commit | First seed | Seeds | Failed |
|---|---|---|---|
| 701f55d | 120000001 | 5,750 | 120003141, `unreliable` with three left out: [fixed](bugs/late-objection-lasts-too-long.md) |
| 701f55d | 123000001 | 5,000 | None |
| 6356b1c | 121000001 | 5,000 | 121001974, `freshest`: [fixed](bugs/dead-holder-comes-back.md) |
| 9b7f2dd | 122000001 | 6,000 | None |
| bbfd2f1 | 124000001 | 4,000 | 124001375, `held up` for 3.1 s: [fixed](bugs/sweep-starves-spilled-reader.md) |

Seeds 110001195, 110001209, 111001023, 112000815 and 114100160 failed on commits in between, all but the first as `unreliable`. They were not traced.

## After the fleet record

Six commits ran 14,538 fresh seeds while much else was changing, and 26 failed. A few more failed in runs with chosen faults.

| Check | Cause |
|---|---|
| `missed state` | [A backup from a fleet of one](bugs/outgrown-backup-decides-alone.md) |
| `stale freshest`, and by its signs one `copies` | [A listener's link](bugs/listeners-link-outlasts-its-boot.md) |
| `unsaved state` | [No file led the founding](bugs/no-file-leads-the-founding.md) |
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

Of 600 fresh seeds of `--churn`, two failed, both by the traces on what the manual allows. The checks are not yet mended. In 5122 a cut-off original opened a worker below its clone's number. In 5056 one member of a set died and the other two booted, and the operator never wrote the dead one off.

## After clerks and beats

On `9ecfb1d3`, four of nearly 1,500 fresh seeds failed. None is traced.

| Seed | Check |
|---|---|
| 880000249 | `feed age`: claims were called a second behind without need |
| 880000303 | `waited`: a message took 6.8 s, and said 0.4 ms |
| 880000964 | `stale freshest`: an answer lacked what a holder had known for 3 s |
| 880001297 | `held up`: a message took 1.7 s |

One run of the lone agent among 5,000 scripted machines, on an overloaded host and an earlier commit, had 63,000 messages missing and 27,000 damaged or out of order. It is not traced either. Three runs on `9ecfb1d3` were clean.
