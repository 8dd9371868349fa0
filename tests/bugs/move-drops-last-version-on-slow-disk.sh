#!/bin/bash
# Rank 1, as restart-drops-last-commits was: the new 4 s hold only for logs. state.md, as changed: "A move, a restart or a `leave` hands on the last version even if
#   nobody waited for it, unless no replica set can be made or the machine's disk fails: it refuses a write, or takes 4 s over one."
# Steps: five machines. Twelve workers on m4 publish 250 KB each, while m4's syncs take 2.5 s. They close, and are moved without --force. Some successors' `resume`
#   gives the version before, as sure, with no `newer`. Nothing is logged. With N=24, 18 to 20 of 24 do.
# Cause (read, not traced): versions that have no room in the store yet wait in their mailboxes. Publications::take_versions clears `awaits_store` as soon as Store::is_failing, which
#   is still 1 s into a sync; only a head that the gate holds gets disk_patience. So is_taking is false, and the worker is released.
# CONTROL=1: syncs of 0.8 s.
. "$(dirname "$(realpath "$0")")/common.sh"
cat > case.py <<'PY'
from logs_kit import *
COUNT = int(os.environ.get("N", 12)); ms = found(5, 'max_state_bytes = "256 KiB"', kind=SlowMachine); home, other = ms[4], ms[1]
workers = [home.worker(f"c{i}") for i in range(COUNT)]
for w in workers: w.wait_for_copies(w.publish(b"first".ljust(250000)), 30)
time.sleep(2); home.sync_takes(800 if CONTROL else int(os.environ.get("MS", 2500)))
last = [w.publish(b"last".ljust(250000)) for w in workers]
for w in workers: w.close()
for i in range(COUNT): sh(f"{H} fleet move worker c{i} --to {other} -f fleet.toml")
lost = []
for i in range(COUNT):
    state = other.worker(f"c{i}", timeout=40).resume(20)
    if state.stamp != last[i]: lost.append(f"c{i}"); said = (state.bytes.strip(), state.newer, state.out_of_reach)
if lost: say("such a resume gave", said)
say("the old machine logged:", [line for line in open(home.name + ".log") if "warning" in line or "error" in line])
end(int(bool(lost)), f"{len(lost)} of {COUNT} successors resumed from the version before the last {lost}")
PY
PREFIX=$PREFIX HERE=$HERE R=$R PYTHONDONTWRITEBYTECODE=1 PYTHONPATH=$HERE:$PREFIX/python python3 case.py
