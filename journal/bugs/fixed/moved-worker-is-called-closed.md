# A worker that runs on an unheard machine is called closed, by its stay before

- Rank: 2
- State: fixed
- Found by: an independent tester (a model)
- Promises: none
- Test: `test_an_end_is_not_held_against_a_worker_that_has_moved_to_an_unheard_machine` in tests/cli/test_outages.py
- Cost: none

## How it showed

A worker closed, and opened on another machine, which was then paused. A machine that booted listed it as `closed` in a reliable `silent`, where all others said `machine_unheard`.

## Cause

The old machine goes on telling of the end that it saw, and the booted one had no other word. Where the new machine was heard, the two reports also displaced each other in turn.

## Fix

An end from before a recorded move stands only while some machine vouches for it. The old machine's report no longer displaces the new one's.
