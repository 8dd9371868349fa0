#!/bin/bash
# Rank 1. state.md: "A move, a restart or a `leave` hands on the last version even if nobody waited for it, unless no replica set can be made or
#   the machine's disk fails: it refuses a write, or takes 4 s over one."
# Steps: five machines; m4 has a link of 50 Mbit/s. A worker there commits 12 MB, closes, and is moved without --force, so it waits while m4 hands the commit on.
#   Meanwhile one sync of another log on m4 takes 1.5 s. The worker is released at once, and its successor is surely given the commit before. Nothing is logged.
# Cause: Store::is_available is now false for every head, even a cached one, while the logs' queue is 1 s into a step. Saving::available is then empty, so
#   is_left_behind, and with it SetUpkeep::is_handing_over, is false. (Dropping::is_needless and on_handed_over go by the same, and so let the only copy go.)
#   "Cannot be had just now" is taken for "nothing to hand on". move-drops-last-commit-on-slow-disk has this cause too.
# CONTROL=1: no stall.
. "$(dirname "$(realpath "$0")")/common.sh"
cat > case.py <<'PY'
from logs_kit import *
ms = found(5, kind=SlowMachine); home, other = ms[4], ms[1]
counter, quiet = Writer(home, "counter"), Writer(home, "quiet"); assert counter.save(100) and quiet.save(100); time.sleep(2)
home.rate(50); counter.commit(12 * MB); counter.worker.close(); time.sleep(.5)
sh(f"{H} fleet move worker counter --to {other} -f fleet.toml"); time.sleep(1)
if not CONTROL: home.sync_takes(-1)
quiet.commit(100); time.sleep(float(os.environ.get("STALL", 1.5))); home.sync_takes(0)
heir = other.worker("counter", timeout=40); say("opened"); log = heir.open_log(30); size = sum(map(len, log))
say("the old machine logged:", [line for line in open(home.name + ".log") if "warning" in line or "error" in line])
end(int(log.stamp != counter.stamp), f"the successor got {size} of {counter.bytes} bytes: {log.stamp}, where the last commit was {counter.stamp}")
PY
PREFIX=$PREFIX HERE=$HERE R=$R PYTHONDONTWRITEBYTECODE=1 PYTHONPATH=$HERE:$PREFIX/python python3 case.py
