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
