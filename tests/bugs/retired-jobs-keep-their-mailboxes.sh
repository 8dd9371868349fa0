#!/bin/bash
# Rank 2, one ordinary fault. Promise 6: "a slow, stopped or dead worker holds up only its own channels". Y6: memory follows the joined
# workers of the moment.
#
# Steps: three machines with default settings. A collector on m1 is stopped. Short jobs join m0 one after the other. Each sends the
# collector one urgent message, and closes with `retire_at_close`. After 29 of them m0 has no live worker, and yet no worker can join
# it, even one that has nothing to do with the collector, for as long as that stays stopped. A fuller machine needs fewer jobs.
# `health` shows the new workers as `never_started`. Only a warning in the log of the agent names a cause.
#
# Cause (read): Residents::sweep keeps the whole mailbox of a retired worker, 7 MiB of the plan, while one message in it waits for room,
# and there is no limit to that. Those count as `Commitments::departed`, so `has_room` is false, and Residents::admit_waiting admits none.
#
# CONTROL=1 leaves the collector running.
# Not in CI: it takes a minute or more.
source "$(dirname "$0")/common.sh"
PREFIX=$PREFIX HERE=$HERE R=$R PYTHONPATH=$HERE python3 -B -u - <<'PY'
from pools_kit import *
a, b, c = found(3)
collector = b.process("collector", SINK); time.sleep(0.5); CONTROL or collector.send_signal(signal.SIGSTOP); jobs = 0
while jobs < 45:
    try: job = a.worker(f"job{jobs}", timeout=5)
    except hearsay.Error: break
    job.send(until(lambda: job.find("collector")), bytes(40000), 5, urgent=True); job.retire_at_close(); jobs += 1
    timed(lambda: job.close(0.5)); CONTROL and time.sleep(0.5)
assert jobs > 10; members = [m.name for m in a.ask.members()]; assert "job0" not in members
try: a.worker("bystander", timeout=40); error = None
except hearsay.Error as e: error = e
collector.send_signal(signal.SIGCONT); after = error and timed(lambda: a.worker("bystander"))
verdict(error, f"after {jobs} jobs had retired, an unrelated worker " + (f"could not join for 40 s ({error}). It took {shown(after)} once the collector ran" if error else "joined"))
PY
