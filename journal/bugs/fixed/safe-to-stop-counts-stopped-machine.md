# `--safe-to-stop` says yes for a second after another machine has stopped

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), the operator's tools, as a lead
- Promises: U3
- Test: `test_a_machine_is_not_safe_to_stop_just_after_another_has_gone` in tests/cli/test_saved_state.py
- Cost: A yes takes about half a second, and up to 2 s just after a machine has gone

## How it showed

Among three machines, one was stopped or killed. Asked at once, another said that it was safe to stop, and that two other witnesses were heard.

## Cause

A machine counts as heard for a second after its last word.

## Fix

A yes waits until every machine has been heard since the question, or has ceased to count. A no comes at once. The answer still reserves nothing. The test failed before, with both signals.
