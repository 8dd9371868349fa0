# Some 4,000 idle connections without a key to each agent's port keep a broken link from coming back, and messages fail

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), known
- Promises: M15, O8
- Test: `Connections.MakeNoPeerWaitBehindCallersThatHaveBeenIdleInTheBacklog` in tests/runtime/connections_test.cpp
- Cost: Callers that reconnect as fast as they are closed now cost the agent an accept each

## How it showed

A client with no key held 4,000 idle connections to each agent's port. A link that broke did not come back, and its messages failed.

## Cause

Each stranger got 100 ms to name its key, counted from its accept, and there were 128 places. So the backlog drained at 1,280 a second, and a peer gave up before its turn.

## Fix

The 100 ms count from when the kernel made the connection, so no backlog of idle callers is older than that. A caller is read as it is accepted, so that a peer that has waited is not taken for idle. `TCP_DEFER_ACCEPT` was considered, but one byte defeats it. The test fails on 0.3.0 and passes now, and the script and its control hold.
