# A send to a worker from a fleet file that the agent has refused waits for ever

- Rank: 2
- State: fixed
- Found by: the model that fixed the clients, from a lead
- Promises: M34, T4
- Test: `NewWorkers.AreNotWaitedForOnceTheAgentHasHadTimeToTakeThemUp` in tests/runtime/waiting_for_room_test.cpp
- Cost: none

## How it showed

`send` and `fetch` waited until their deadlines, for a worker that only the handle's file had.

## Cause

A regression of [added-worker-called-unknown](added-worker-called-unknown.md). Only the agent's taking up another file ended the wait.

## Fix

It also ends once the agent has run until 10 s after the handle was opened. The error is `unknown_worker`, and a send's points to the agent's log. The count of refused files would not do, since the refusal may have come before the open, and an agent may be reading another path.
