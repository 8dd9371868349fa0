#!/bin/bash
# Promise (docs/reference/joining.md): a worker that does not fit the memory bounds "fails with `bad_config`", and "a refusal changes nothing".
# docs/reference/logs.md: a log's writer "takes 1 MiB of `agent_memory`". docs/promises.md 8: saved state can be had after a restart.
# Steps: three healthy machines with default settings. One worker keeps a log. Idle workers join its machine until one does not open. The 29th of that
# machine is accepted into the fleet, never gets a mailbox, and fails with `no_agent`. The agent blames "messages under way", of which there are none.
# Then the log's worker restarts. From then on `open_log` fails with `no_room`, so it cannot reach its saved state until an operator steps in.
# CONTROL=1 stops the joins at 24 workers. On a machine that is full of logs, joins on other machines lock a restarted worker out in the same way.
# Cause (read): a join is checked against the least plan, which ignores open logs, and so 33 workers are accepted. A ring needs `has_room_for_logs`, which
# is false from 29 on. While the ring is open the newcomer waits (Residents::share_memory). When the worker closes, LogRings::end_claim gives the room to
# the newcomer, and nothing keeps it for the successor.
# Not in CI: its set-up is not known to be steady on a busy host.
. "$(dirname "$(realpath "$0")")/common.sh"
PREFIX=$PREFIX HERE=$HERE R=$R PYTHONPATH=$HERE PYTHONDONTWRITEBYTECODE=1 python3 - <<'END'
from logs_kit import *
ms = found(3); home = ms[0]; w = Writer(home, "log"); assert w.save(1000)
idle, refusal = [], None
try:
    while len(idle) < (22 if CONTROL else 60): idle.append(home.worker(f"idle{len(idle)}", timeout=10))
except hearsay.Error as error: refusal = error; say(f"worker {len(idle) + 3} of the machine: {error!r}")
assert w.save(1000); w.worker.close(); time.sleep(3); worker = home.worker("log"); failure = None
for _ in range(20):
    try: assert sum(map(len, worker.open_log(5))) == 2000; failure = None; break
    except hearsay.Error as error: failure = error; time.sleep(1)
if failure: end(1, f"for 20 s after a clean restart, the worker cannot open its log: {failure!r}")
if refusal and not isinstance(refusal, hearsay.BadConfig): end(1, f"the log opens, but a join was neither made nor refused: {refusal!r}")
end(0, f"the worker has its log again, beside {len(idle)} others")
END
