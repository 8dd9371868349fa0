# Review of operating and the clients

A model that wrote none of it read the changes since 0127566e. It read all that was removed or changed in the tests of the commands, of Python, of Go and of the chart, and the manuals of the chart and the pipeline. Of the operator's and the bindings' manuals, which were rewritten, it compared backups and Python with the promises, and skimmed the rest.

| Change | Verdict |
|---|---|
| A member of `worker_group` may again take over a file's worker from an unheard machine | Kept, since R5 and R7 promise it. The member cannot then retire it, so it deletes no state, though it can publish over it. It does evict a worker that runs behind a cut, as any `take_over` does. It could also evict one [on a healthy machine](../bugs/take-over-at-agent-start-evicts-runner.md), which is fixed |
| Python's manual made `freshest_exact` an exception to P8 | [Undone](../bugs/exact-question-outlasts-its-caller.md) |
| `restore` takes a worker that had joined and is gone, where W7 refused it | Kept. It does so only in another lineage, and says so otherwise |
| Tests of one or two machines set `joinable`, or run `fleet recover` | Kept. That is the recorded cost of a small fleet's safety |
| `test_waiting_messages_are_left_for_the_next_program` has timeouts of an hour, and `test_a_crash_loop_is_flagged_although_the_worker_is_up` a threshold of a minute | Kept. Neither is what the test checks, and a busy host could pass the old ones |
| The chart's stop hook waits five times 9 s, in place of 45 s | Kept. It covers a drain that begins late |

No page of these parts is marked impossible.
