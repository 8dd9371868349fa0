# An optional worker that closes after its agent has stopped is listed as silent until that is back

- Rank: 3
- State: given up
- Found by: reading [the fix for a joint stop](fixed/joint-stop-leaves-workers-silent.md)
- Promises: A18
- Test: `OptionalWorkers.AreExcusedIfTheyCloseOnceTheirAgentHasStopped`, which is expected to fail
- Cost: none

## How it shows

The worker begins to close over half a second after its agent's SIGTERM, or ends over five seconds after it. Other machines list it as `machine_unheard`. Stopping the agent last avoids that.

## Cause

Only agents talk to other machines. Those hear the same whether the worker then closes, crashes or runs on, and A18 has it listed in the last two cases.

## What was tried

Two waits were built, and each moves the limit without ending it. Waiting for as long as an optional worker is open would never end at a restart of the agent, which workers must outlive. Excusing every optional worker of a stopped agent would hide those that are lost.

A drain `for_successor` does not lengthen the wait, since the agent is not told of it, and it is not meant for a shutdown.
