# Python: opening a worker holds off Ctrl-C for a second when the agent has just stalled

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), clients
- Promises: P11
- Test: `test_opening_while_the_agent_has_just_stalled` in tests/python/test_signals.py
- Cost: An `open` whose timeout has passed gives `no_agent` if a signal handler runs while it waits for the agent's answer

## How it showed

With the agent paused just before, Ctrl-C in `Worker(...)` took effect 0.9 s late.

## Cause

Each native attempt gives a running agent at least a second to answer.

## Fix

A signal ends that extra time. Other greenlets still wait for it, since no signal comes. The test failed before and
passes now. The script and its control hold.
