# A machine that has just lost a worker to another calls its state unheard

- Rank: 3
- State: fixed
- Found by: the simulator, at seed 731400393
- Promises: promise 1
- Test: `Ousted` in tests/sim/testimony_test.cpp
- Cost: none

## How it showed

A machine came back from a cut, and learnt that its worker had been running elsewhere. `silent(t, Silence::state)` there listed the worker on its own agent's word, though the successor had been heard within `t`.

## Cause

The agent's last report on the worker spoke for all the time up to the eviction, or until it gave way to its clone.

## Fix

If the machine has been out of touch, that report now says that the state may have been heard at any time. A machine that has given way lists its own workers as `machine_unheard`.
