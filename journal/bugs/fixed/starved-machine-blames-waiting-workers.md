# A starved machine calls workers that wait in `receive` stalled

- Rank: 1
- State: fixed
- Found by: an independent tester (a model)
- Test: `OnEvidence.AnAgentThatHardlyRunsBlamesNoWorker`
- Cost: a worker that really stalls beside a starved agent is `machine_unheard`, not `stalled`

## How it showed

Promise (1, A13, A15): an answer blames no running worker. One that waits in the library is alive. `stalled` needs its agent to
have watched for 0.6 s "while running itself", and the workers of a starved machine are `machine_unheard`.

Steps: three machines with 100 workers each, which only wait in `receive` and send two messages a second. One machine's agent and
workers share one CPU quota, of 1.5 to 3 ms in each 100, for up to 120 s. A healthy machine asks silent(1 s) every 2 ms.

Seen: reliable answers give some of those workers the cause `stalled`. They are inside `receive`, and only lack CPU, as their
agent does: in the "0.6 s" for which it has watched them, it has run for under 30 ms.

## Cause

Testimony::watch in src/protocol/liveness/testimony.cpp adds up to two ticks, 50 ms, for each tick, however little
of that the agent ran. So twelve ticks make a sure stall, though each came after a stall of the agent's own. The agent outranks
its workers (os::outrank_workers), so it gets a tick in each period of the quota and they do not. It knows `policy.starved` and
its own lateness, and heeds neither here.

## Fix

A tick that comes over 75 ms after the last counts as no watching at all. It had counted as 50 ms, so an agent that ran for 2 ms in each 100 claimed to have watched for half of the time.
