# `take_over` evicts a running worker of a healthy machine, if its own agent has just started

- Rank: 2
- State: fixed
- Found by: a fixer (a model), in a review of `worker_group`
- Promises: R7, X4
- Test: `Applications.ATakeOverJustAfterItsAgentStartsSparesARunningWorker`
- Cost: `take_over` from an unheard machine waits until the local agent has run for 3 s

## How it showed

In the simulator only. The worker's machine was out of reach for the agent's first 0.7 s, which is too short to count as unheard.

## Cause

The registrar took a machine that it had not heard yet for one that is unheard. That also waived the [warrant](worker-group-deletes-remote-state.md) of a member of `worker_group`.

## Fix

It listens first, as it does before it gives a machine's place away.
