# Soaks, fuzzers and promises before 0.5.0

By an independent tester (a model), on one busy host.

## Soaks

Five agents that never restart, with ten workers at 100 messages a second. Further workers and machines join, move and go, with a fault every half second. `tests/chaos/run build lasting-churn` has that load. Every rule held in both runs.

| Run | Build | Starts of workers | Workers joined; moved | Machines joined; left; died |
|---|---|---|---|---|
| 60 minutes | `1537b7f8` | 4,104 | 664; 597 | 28; 14; 10, **all in the first four minutes** |
| 35 minutes | That, with drafts of the fixes to holders and rolls | 2,901 | 392; 844 | 268; 126; 141 |

The median and the most, among those five agents:

| Run | Minutes | Private memory, KiB | Shared, resident | Descriptors | State folder, KiB | Run folder, KiB |
|---|---|---|---|---|---|---|
| First | 5 to 10 | 6,912; 7,268 | 6,624; 11,244 | 30; 36 | 484; 820 | 37,300; 58,852 |
| | 30 to 35 | 6,708; 7,244 | 6,792; 10,236 | 30; 38 | 512; 724 | 37,300; 58,848 |
| | 55 to 60 | 7,212; 7,696 | 7,024; 11,904 | 29; 36 | 500; 672 | 37,288; 58,844 |
| Second | 5 to 10 | 6,852; 7,572 | 7,202; 9,656 | 34; 41 | 606; 928 | 37,300; 58,832 |
| | 30 to 35 | 7,132; 7,908 | 8,176; 11,488 | 34; 43 | 576; 732 | 37,304; 69,528 |

Descriptors and disk are flat. Memory rose by 0.7 and 1.2 MiB, which these runs cannot tell from a slow leak. A run folder keeps an empty bell for each column that has been on its machine.

**No run has had a whole hour of machines coming and going.** In the first, nobody retired the dead, and a fleet removes none while a quarter are unheard. From 215 s on, ten of 19 were dead, and every `hearsay leave` was refused, as the manual says. The driver passed that run. It now retires the dead after 30 s, and fails if a machine could never leave. It could also miss the end of a `leave`, by polling twice.

## Fuzzers

All ten targets still built, and found nothing in a minute each at `1537b7f8`. None made requests or exact questions, or edited enrolments, moves or offers of link states, so `changes` and `enrolment` are new. They found nothing either.
Targets that run whole agents are slow: `links` had 1,077 inputs and `changes` 705 in 16 minutes each, and `listeners` 177. That is a shallow search.

## The promises

`make chaos` ran at `b280cae9` with seed 1162: 33 variants, 2,248 faults and 5.9 million messages. **32 passed, and `grid` [failed one rule](bugs/fixed/one-way-stall-after-a-pause.md).** [The rules](../tests/chaos/PROMISES.md) say what each covers.

| Promise | Made by | On that record |
|---|---|---|
| Never overstate | Brief; manual 1 | Held |
| Knowledge arrives with the message | Brief; 2 | Held |
| Event numbers are never reused | Brief; 3 | Held. Unsynced writes are never lost here |
| At most once, in order, never lost in silence | Brief; 4 | Held, also for requests, expiry and purges |
| Bounded memory | Brief; 5 | Held, with queues far short of millions |
| A fault holds up only its own channels | 6 | **Failed** in 1 of 2,553 checks |
| Overload costs time, not messages | 7 | Not checked |
| Saved state is not lost | 8 | Held, with the same limit as 3 |
| The freshest holder is named | Brief; questions | Held while only workers were hurt, and in lock step |
| Silent and unheard workers are flagged, and no running one is blamed | Brief; 1 | Held |
| The receiver can tell whether the sender knew more | Brief; `news` | Held in lock step |
| Rows state their age, and keep up when asked about | Questions | Held, by [a replaced rule](pulling-rows.md#rows-that-are-left-over) |
| A deploy loses no backlog | Target | Held, with small backlogs |
| No message between healthy workers fails under churn | Target | Held for rolling restarts, edits and faults of workers, each alone. With all at once, checked only after the heal |
| 99% of polls are usable | Target | Not counted. No agent in reach was unreliable for 2 s |
| Upgrades, groups, anchors, removal of the absent, paused clocks, and every figure of speed or size | Target; manual | Not checked |

Three gaps were closed first. `make chaos` left out the variant `requests`. No rule asked whether `freshest` lacked a holder. Answers that were only `reliable_in_view` were not judged.

## Staged against the truth

These programs share no code with the tests, and are not in the repository.

| Case | `1537b7f8` | `b280cae9` |
|---|---|---|
| Knowledge stands still while holders stall and return: reliable answers that lack one | 2,640 of 243,185 | 0 of 323,933, with agents killed and paused too |
| Workers join, move and retire with no fault: polls of `silent` with a `machine_unheard` | 1,215 of 44,648 | 0 of 57,180 |
| Records of all calls under random faults, with 15 to 300 workers: rules broken | None in four runs | None in two |
| Audits of rows, holders and silence among 300 ids or more: wrong answers | None in 14 | None in 9 |

The first fix has a price: with a draft of it, 3% of those answers were not reliable, where 0.05% had been.
