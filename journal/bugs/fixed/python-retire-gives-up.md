# From Python, `close` tries only once to retire the worker

- Rank: 2
- State: fixed
- Found by: an independent tester (a model)
- Promises: none
- Test: `test_a_retirement_outwaits_a_restart_of_the_agent_while_other_tasks_run` in tests/python/test_joining.py
- Cost: none

## How it showed

With `retire_at_close`, and an agent that was restarting, `close(30)` raised `NoAgent` after 1.6 s. No other thread or task ran for 1.5 s of that.

## Cause

Python and Go flush in steps, and then call the library's `close` with no time left. That still made one whole attempt to retire, and Python held the GIL through it.

## Fix

Retiring is now a step too. `Stepwise::try_retire` never waits, and both bindings repeat it until their own deadline.
