# A worker that only receives has no holder, and is listed as unheard

- Rank: 3
- State: open
- Found by: an independent tester (a model), as an operator
- Test: `OnlyReceiving`, in [the trial](../trials/readers-teach-their-senders.patch)
- Cost: none yet

## How it showed

A worker confirmed 1,000 messages and sent none. `freshest` reliably named no holder, and `silent` about state listed it. Only a message or a query carries a stamp, and a pipeline's last stage makes neither.

## The trial

A worker that has read, and then sent nothing for 250 to 500 ms, has its stamp told to the sender of its last message, which learns it as if by a query. The record is a `nomination` of a third kind, from level 8. It is repeated until a claim comes back, so it needs no acknowledgement, and outlasts a restart of either agent.

| Option | Verdict |
|---|---|
| A stamp in each tally or status | One tally covers many receivers, so every busy session would pay for each run, and every sender's row would change at each |
| Only while somebody asks | The first exact answer would lack it, and `silent` asks about nobody |
| Four looks a second at workers that have not sent | Chosen. It adds no code to a message's path. The instructions were not counted |

It is off at an `event_resolution` of 0, where rows must be a textbook clock's. A rise that `news_about` covers sets `entries_cut`.

## Where it stands

It was built and tested on 5e80dff8, and has since been merged with later commits, but not compiled. There its five tests pass. Of about 90 seeds, two failed as `taught`, by the check's own bookkeeping, and pass since that was mended. One failed [where the trial is off](../seeds-that-fail.md#an-excluded-answer-in-a-calm-fleet). 40 seeds with `--churn` pass. Of 533 nearby tests of `sim_test`, these four fail with it. They were not run on the same commit without it.

| Test | Saw | Likely |
|---|---|---|
| `Grounds.ALongIntervalDoesNotAgeWhatAQueryTaught` | A sender knows an event that only a query should teach | It pins the old rule |
| `Rows.ARestartedAgentSoonHasRowsThatHaveJustStoppedChanging` | 1.9 s against 1.2 | Rows now change after the last message |
| `StatusesWithoutRelays.WaitForCompanyOnlyWhileNoSenderWaits` | 696 held back, against 700 | The new records give statuses company |
| `HiddenPause.WhatIsSentOnceItIsCountedHasNotWaitedForIt/1` | A wait that is 2.3 ms too short | **Not explained.** Trace it first: it may be an older bug that other timing shows |

Next: settle those; run the rest of `sim_test` and all tests of real processes, none of which has run with it; run `lockstep-grid`, whose model the patch changes; renew the golden file of shared memory for the new metric; and count instructions with `make test-cost`.
The manual then needs the third kind in `wire.md`, the metric and `HearsayWorkerUnheard` in `monitoring.md`, and "What a worker knows" in `faults.md`.
