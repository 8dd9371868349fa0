# The pipeline as a test of the API

## The problem

A metrics pipeline on 0.4.0 needed an outbox, deduplication, a ring and a second worker for queries, and still lost a million samples when everything was deployed. The first example had none of those. [Today's](#on-logs) keeps its tables in logs.

Copies of samples lost, at 20,000 a second on one overloaded host, one run each. In the first five an aggregator has a million unread. Nothing came out of order.

| Scenario | 0.4.0 | Now |
|---|---|---|
| Deploy by closing | 1.03 million without the outbox | 0 |
| Deploy by draining | 34,351 without it | 0 |
| Deploy everything | 0.97 million with it | 0 |
| A kill | 1.01 million without it | 2,765, of the 4,000 in hand |
| A query behind the backlog | Timed out at 2 s | 3.7 ms |
| From 6 aggregators to 12 and back | 899 without it | 0 |
| 200,000 series | 64,402 | 0 |
| 12 machines replaced | 56 edits of the file | No edit. The six with warning lost 0, and the others 3,885, with 5,463 `unknown` |

## Wrong guesses

- **That `known_by` could say when a round is safe.** A keeper can know a stamp at second hand, or from a message that it has not read. So confirming waits for `hold`, and `known_by` only cuts a log whose loss costs a full pull.
- **That a drain should stop every track.** The keepers pull by request, so a draining aggregator could never confirm its last round. A drain can now cover ordinary messages alone.
- **That "no keepers" means a new worker.** It can also mean that they are out of reach. The aggregator publishes the stamp of its last confirmed round, and a sure `empty` decides.

## Still awkward

A sender that closes while its messages sit in a backlog gets `unknown` for all of them: 950,557 above, though none was lost. After a crash its successor would have had their true fates.

## On logs

All of the above is of the first example. It kept its tables in other workers' memory, had 1,755 lines, and had had 16 losses or wrong answers, most of them in handing series over. [The second](../examples/pipeline/README.md) has under 600.

| Question | Choice | Why not the other |
|---|---|---|
| What moves when it scales? | Whole shards, of which there are twelve, each a worker with a log | If keys moved between aggregators, a resent sample could reach one that had not counted it, and series would need handing over |
| Who orders a fail-over? | Nobody. Each aggregator runs the shards whose first owner that is not silent it is | A wrong guess costs only time, under promise 9, so a coordinator adds nothing |
| Who numbers batches? | The source, over HTTP | Statsd over TCP has no acknowledgement, so no source could know what to resend |
| Does a shard with no sample get the batch? | Yes | Otherwise it could not tell a gap, and a batch that was overtaken would be acknowledged and dropped |
| Does a rewrite go in steps? | No | That took 35 lines more, and a special case for one that is overdue. A shard so pauses for as long as its table takes to append |

What it gave up: it no longer shows `hold`, `freshest` or `known_by`. It scales to twelve aggregators at most, and hashing shares so few shards unevenly. One shard that is down holds up every write.

An independent tester (a model) found one wrong answer at once: a shard that had been taken over, and did not know, answered a query from memory. A request now waits for a save, as a batch does.

Its eight tests replace 33, most of them of keepers and hand-overs. With resent batches counted again, four of the first seven fail. Their power loss kills every process and removes the run folders, but drops no unsynced write.

## What became of the 33

They were gone through again. Each that staged something which the example still promises has a successor, in `test_pipeline_troubles.py` unless it is one of the eight. All passed as first written, so they found no bug. The 24 cases take about 30 s, six at a time.

| The old tests | Count | Now |
|---|---|---|
| Deploys, a kill and a query behind a backlog; an ingest's predecessors; a batch that fails after its ingest has left | 7 | `test_batches_that_wait_unread_count_once`, four ways, with a query meanwhile. Where they allowed losses, it allows none |
| An ingest that stops amid lines or clients | 3 | `test_a_batch_that_a_gateways_end_cuts_short_counts_nothing` |
| Replacing machines; an aggregator that moves | 2 | `test_machines_are_replaced_with_and_without_warning` |
| The coordinator's orders | 2 | The reboot above, and `test_an_aggregator_that_never_heard_the_dead_machine_takes_over` |
| A scale-in with a dead heir, cut short, stopped, beside another, or with an agent away | 6 | Four tests of scale-ins |
| The last aggregator or keeper | 5 | `test_the_tables_outlast_the_last_aggregator_and_its_machine` |
| A deploy with a paused agent | 1 | `test_a_deploy_with_a_paused_agent_while_the_other_crashes` |
| Scaling, large state, bad lines, counters, what a query counts | 5 | The eight, and a line that is too long |
| A late roll of gifts; a successor's `draining` flag | 2 | Nothing: neither exists any more |

Two are new: a deploy within the grace moves no shard, and a power loss of all while shards move.

## Can they fail?

Each row is one temporary change to the example, and one run.

| Mutation | Cases that failed |
|---|---|
| A resent batch counts again | 8 of 24, and after the repair below all 24 |
| Only the first that is resent to a shard since it opened counts again | 7 of 24, and now 2: still by luck. The example has no state but its table, so it could not do that and take the next batch |
| A shard forgets its totals as it opens | 22. The other two open no shard twice |
| A shard opens empty | All 3 that were run |
| No `TakeOver` | All 3 that were run: a death, a pause, and a machine that was never heard |
| The grace is an hour | The first two of those. A machine that was never heard gets no grace |
| No grace | The deploy within it |
| A gateway answers before the outcome | Both that were run |
| A gateway takes a body that was cut short | Its test |
| A shard does not wait for its save | 1 of 11: the shard that was taken over unawares |

- **Counting twice was caught only by luck**, if a fault struck between a save and its answer. The plain power loss of all missed both mutations. Now a source that is idle during the fault afterwards sends its next batch, and then both again.
- **The first repair was weaker than no repair** in three tests, as an independent tester (a model) showed. It resent the old batch first, which made good the loss of it, so a shard that opened empty passed. The rows from `TakeOver` down are of that version.
- **One test failed by itself**, 11 times in 400 on a busy host. An aggregator's threads ran on after `SIGSTOP`, and saved parts of batches that the test took for unread. It now waits until the process has stopped: 0 in 400.
- The last row is the weak one. These power losses drop no unsynced write, so a confirmation that comes too early is nearly always made good. `tests/chaos/failover` and the simulator check that rule, but not this program's keeping of it.
