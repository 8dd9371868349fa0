# Just after `fleet add worker`, `send` and `fetch` give the final `unknown_worker` for a worker that `find` returns

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), clients
- Promises: M34, T4
- Test: `NewWorkers.AreWaitedForUntilTheAgentHasTakenThemUp` in tests/runtime/waiting_for_room_test.cpp
- Cost: none

## How it showed

`hearsay fleet add worker n --on m1 && hearsay send --from w0 --to n hi` exited with 2, for up to 105 ms after the edit.

## Cause

Names come from the file that a handle has read. Sends and fetches went by the agent's view, which follows a moment later.

## Fix

Until the agent takes up another file, a worker that the handle's file has and the view lacks is awaited: a send finds
`no_room`, and a fetch waits up to its deadline. A wait in `open` would not have covered an agent that is stopped, and
would slow every open beside a file that the agent refuses.
