# A worker that only receives has no holder, and is listed as unheard

- Rank: 3
- State: open
- Found by: an independent tester (a model), as an operator
- Test: tests/bugs/receiver-has-no-holder.sh, expected to fail. `OnlyReceiving`, in [the trial](../trials/readers-teach-their-senders.patch)
- Cost: none yet

## How it showed

A worker confirmed 1,000 messages and sent none. `freshest` reliably named no holder, and `silent` about state listed it. Only a message or a query carries a stamp, and a pipeline's last stage makes neither.

## The trial

A worker that has read, and sent nothing for a quarter of a second before and after, has its stamp told to the sender of its last message, which learns it as if by a query. The record is a `nomination` of a third kind, from level 8. It is repeated until a claim comes back, so it needs no acknowledgement, and outlasts a restart of either agent.

| Option | Verdict |
|---|---|
| A stamp in each tally or status | One tally covers many receivers, so every busy session would pay for each run, and every sender's row would change at each |
| Only while somebody asks | The first exact answer would lack it, and `silent` asks about nobody |
| Four looks a second at workers that have not sent | Chosen. It adds no code to a message's path. The instructions were not counted |

It is off at an `event_resolution` of 0, where rows must be a textbook clock's. A rise that `news_about` covers sets `entries_cut`.

## Why it is not taken

**It costs busy senders on a full link, and so would any rule that gives readers holders.** `Overload.ALinkThatManyShareIsKeptFullAndNothingFails` has 13 senders and 13 readers share 2.5 MB/s, and allows 30 s to clear a backlog. It passes with eight values of `HEARSAY_RIG_SEED` of eight, and with the trial with one. These are from single runs of that load in the simulator, over the 24 s from the overload's start. The bytes are summed over all hops.

| | Messages received | Bulletins and claims, MB | Other rows, MB | Backlog cleared within, s |
|---|---|---|---|---|
| Without the trial | 37,668 | 27.3 | 9.3 | 28 |
| With it | 35,514 | 34.0 | 13.6 | Over 32 |
| With it, but a sender that waits for room learns nothing | 34,954 | 33.2 | 13.5 | Over 32 |
| The same, and for 5 s more, which leaves a sixth of the stamps | 34,746 | 31.9 | 12.9 | Over 32 |
| Without it, if each reader has once sent a few messages | 37,407 | 29.6 | 11.7 | 32 |

The first guess was the records themselves, and the third and fourth rows refute it. Most likely it is that the readers are known at all: every row has twice the cells, and every canvass finds holders. A small fleet sends all of that to all machines, at a pace that no full link slows. The last row shows a part of the same cost with no trial.

So first let rows and canvasses give way to messages on a full link, as they do for CPU. Then try this again.

## What else is settled

- The first form counted all that a worker had read before it fell silent, so rows changed half a second after any conversation. That failed `ALongIntervalDoesNotAgeWhatAQueryTaught` and `ARestartedAgentSoonHasRowsThatHaveJustStoppedChanging`. Reading in a span that also has a send now counts for nothing, and both pass unchanged. A third failure was [an older bug](fixed/step-of-clock-understates-wait.md).
- `WaitForCompanyOnlyWhileNoSenderWaits` measures how long statuses wait when nothing else is sent, so the trial gives its fleet none of these records. To let them wait for other traffic did not help. That test passes by the phase of its clocks in any case: one seed of eight fails without the trial.
- With the trial, the rest of `sim_test` passes, and so do the tests of Python and Go, 47 of the 49 of the commands, 200 fresh seeds, 100 with `--churn` and 300 with `--failover`. One of those two lacked Prometheus, and the other was not reached.
- Not run: the other tests of real processes, chaos, `lockstep-grid`, whose model the patch changes, and `make test-cost`.

The manual would then need `HearsayWorkerUnheard` in `monitoring.md`, and "What a worker knows" in `faults.md`.
