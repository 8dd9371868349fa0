#!/bin/bash
# Rank 1. state.md: "A move, a restart or a `leave` hands on the last version even if nobody waited for it, unless no replica set can be made or the machine's disk fails".
# Steps: as one-stall-drops-moving-commit, but with a healthy disk (syncs of 10 ms). While m4 hands on a moved worker's last commit, and another log there is busy,
#   m4's agent is paused for 1.2 s (SIGSTOP). On waking it releases the worker, whose successor is surely given the commit before.
# Cause: that of one-stall-drops-moving-commit. Besides, DiskWatch::is_stuck counts the agent's own pause against the disk (only has_given_out goes by awake_since),
#   so a job that was under way is "stuck" for a turn, and one turn is enough for Handovers::next_step.
# CONTROL=1: no pause.
. "$(dirname "$(realpath "$0")")/common.sh"
cat > case.py <<'PY'
from logs_kit import *
ms = found(5, kind=SlowMachine); home, other = ms[4], ms[1]
counter, busy = Writer(home, "counter"), Writer(home, "busy"); assert counter.save(100) and busy.save(100); time.sleep(2); home.sync_takes(10)
def work():
    while True: busy.commit(100); time.sleep(.005)
threading.Thread(target=work, daemon=True).start()
home.rate(50); counter.commit(12 * MB); counter.worker.close(); time.sleep(.5)
sh(f"{H} fleet move worker counter --to {other} -f fleet.toml"); time.sleep(.5)
if not CONTROL: home.agent.send_signal(signal.SIGSTOP); time.sleep(1.2); home.agent.send_signal(signal.SIGCONT)
heir = other.worker("counter", timeout=40); say("opened"); log = heir.open_log(30); size = sum(map(len, log))
end(int(log.stamp != counter.stamp), f"the successor got {size} of {counter.bytes} bytes")
PY
PREFIX=$PREFIX HERE=$HERE R=$R PYTHONDONTWRITEBYTECODE=1 PYTHONPATH=$HERE:$PREFIX/python python3 case.py
