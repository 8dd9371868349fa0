# With one of five machines away and one disk failing, `--safe-to-stop` allows a reboot after which nobody can save

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), breaking fixes
- Promises: S27, U5
- Test: `test_a_failing_disk_is_not_counted_on_as_a_witness` in tests/cli/test_saved_state.py
- Cost: A byte in the bulletins of a machine that has just booted or whose disk fails. A disk that refuses or hangs counts as a machine away, even if it is only too full for copies

## How it showed

After the reboot, `publish` timed out for every worker that was tried, for as long as both faults lasted. No saved version was lost.

## Cause

[The advice](safe-to-stop-ends-all-saving.md) counts the machines that are heard. A boot counts only on those that can write it.

## Fix

The agent gives the verdict, in `judge_next_boot`, and the command only prints it. Each machine says in its signs of life whether its last write of copies or of the incarnation record failed or hangs. The verdict counts only machines that are heard and say no such thing, by the tally that a real boot uses, and does the same for the witnesses.

The test failed before, and the script and its control hold. `test_a_machine_is_not_safe_to_stop_while_another_cannot_keep_its_copy` can now get this reason first. So it waits for its own, and demands a no all the while.

Each also says whether its own boot is known, and no machine is safe to stop while one that it hears says no. Without that, `test_a_witness_is_replaced_and_its_machine_retired` failed by chance: an earlier witness got a yes while a new boot still needed it, and that machine never saved again. At first such a machine was only left out of the tally, and the test failed once more. A crash of that witness in the same second or two still needs a write-off.

The verdict is about what is known now. A disk that has not been written to since it broke is like one that breaks just after the yes. A write every few seconds, only as a probe, was rejected: it would shorten that time and not end it.

The simulator's operator does not ask for this verdict, so that it still reboots machines where a careful one would not.
