# Review of operating and the clients

A model that wrote none of it read the changes since 0127566e. It read all that was removed or changed in the tests of the commands, of Python, of Go and of the chart, and the manuals of the chart and the pipeline. Of the operator's and the bindings' manuals, which were rewritten, it compared backups and Python with the promises, and skimmed the rest.

| Change | Verdict |
|---|---|
| A member of `worker_group` may again take over a file's worker from an unheard machine | Kept, since R5 and R7 promise it. The member cannot then retire it, so it deletes no state, though it can publish over it. It does evict a worker that runs behind a cut, as any `take_over` does. It could also evict one [on a healthy machine](../bugs/fixed/take-over-at-agent-start-evicts-runner.md), which is fixed |
| Python's manual made `freshest_exact` an exception to P8 | [Undone](../bugs/fixed/exact-question-outlasts-its-caller.md) |
| `restore` takes a worker that had joined and is gone, where W7 refused it | Kept. It does so only in another lineage, and says so otherwise |
| Tests of one or two machines set `joinable`, or run `fleet recover` | Kept. That is the recorded cost of a small fleet's safety |
| `test_waiting_messages_are_left_for_the_next_program` has timeouts of an hour, and `test_a_crash_loop_is_flagged_although_the_worker_is_up` a threshold of a minute | Kept. Neither is what the test checks, and a busy host could pass the old ones |
| The chart's stop hook waits five times 9 s, in place of 45 s | Kept. It covers a drain that begins late |

No page of these parts is marked impossible.

## Replaced tests

A second model, which changed none of them, read these for strictness. It read them, and planted no bugs.

| Change | Verdict |
|---|---|
| `test_a_file_retires_no_worker_on_a_machine_that_it_has_left` expects the edit to fail | Stricter. The old success was the bug. It adds that nothing is retired, and keeps the later edit and the fetch. It no longer shows that an edit un-retires a stale line, which no edit now does |
| `wait_until_on_every_disk`, in place of a second's sleep | As strict. It waits for what the sleep hoped for. The edit is no longer the record's last entry, so the test does not show that a last entry outlasts a power loss |
| A wait for "listening on" in `test_another_fleet_keeps_the_spilled_queues_aside` | Stricter. The agent could be killed before it had moved anything |
| A wait of 3 s unheard in `test_a_joined_machine_takes_its_place_back_from_another_host` | The assertions stand, but the workload is narrower: it no longer starts the joiner while members still hear the old one. Kept, since they must refuse it then. This test shows nothing of that refusal, or of the retry |
| `StaleRecovery::give_set` names a writer | Kept. `ANamesakeThatMayHaveSavedStays` now covers only a set with a writer, which follows the new rule that there is none before a publish. The other case has its own test, `SoDoesOneWhoseEmptySetHasBeenNamed`, which expects the opposite of before. So both rest on that rule |
| `Scenario::start` waits for the founding | The assertions stand, and it asks more of the start. But no scenario now has a fault before the first entry, by chance or otherwise. That is left to tests/record and the simulator |
| `copy_live_folder` in incarnations_test.cpp | As strict. It passes over only a file that has vanished, and any other error fails the test |
| `test_lines_with_no_time_go_by_that_of_their_file` starts m0 first | As strict. It only makes sure of what its forged stamp assumed |
| More suites of tests/cli run in three processes | No test, limit or assertion changed. A suite's time limit now covers about a third as much waiting, but each wait has its own |
| `run_and_send` sends once the program has opened | As strict for what the tests are about, since a program that fails still fails `run`. They no longer cover a message that waits for the open |
