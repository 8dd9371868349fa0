# Joins take the memory that a restarted worker needs to open its log

- Rank: 2
- State: fixed
- Found by: an independent tester (a model)
- Test: `FullOfLogs.RefusesAJoinerTheRoomOfAWriterThatRestarts` in tests/sim/plan_floors_test.cpp
- Cost: a machine with many logs refuses joins sooner

## How it shows

Promise (docs/reference/joining.md): a worker that does not fit the memory bounds "fails with `bad_config`", and "a refusal changes nothing".
docs/reference/logs.md: a log's writer "takes 1 MiB of `agent_memory`". docs/promises.md 8: saved state can be had after a restart.

Steps: three healthy machines with default settings. One worker keeps a log. Idle workers join its machine until one does not open. The 29th of that
machine is accepted into the fleet, never gets a mailbox, and fails with `no_agent`. The agent blames "messages under way", of which there are none.
Then the log's worker restarts. From then on `open_log` fails with `no_room`, so it cannot reach its saved state until an operator steps in.

CONTROL=1 stops the joins at 24 workers. On a machine that is full of logs, joins on other machines lock a restarted worker out in the same way.

## Cause

Cause (read): a join is checked against the least plan, which ignores open logs, and so 33 workers are accepted. A ring needs `has_room_for_logs`, which
is false from 29 on. While the ring is open the newcomer waits (Residents::share_memory). When the worker closes, LogRings::end_claim gives the room to
the newcomer, and nothing keeps it for the successor.

## Fix

The first log has [a floor](../../floors-in-the-plan.md). A join is also checked against all logs that are open, or were within a minute, and is refused with `bad_config` if it would take their room.

Workers that join other machines still enlarge this one's tables, and can so take the room of any log but the first.
