# When most machines return, a machine that booted without them gives `machine_unheard` for its own workers' state for a moment

- Rank: 3
- State: fixed
- Found by: the simulator, with `--seed 5530099 --machines 5 --faults replace_dead_machine lose_most retire_machine blackout old_disk partition` on ed01f921
- Promises: the causes of silence
- Test: `Recalling.AMachineThatAsksAgainWhenMostAreBackDoesNotCallItselfUnheard`
- Cost: none

## How it showed

A reliable `silent` about state lists a worker with the cause `machine_unheard`, on that worker's own machine. It blames nobody.

## Cause

By reading: an agent that asked only a minority when its workers were last heard asks again once it hears most, and is undecided meanwhile. `cause_if_unheard` bears that for a second from `heard_before`, which on the worker's own machine is the true bound, and long past.

## Fix

On the worker's own machine that second counts from when it began to hear most, which the view now has. Seed 952013351 of 0b717b7d had the same signs, and takes another course now.
