#!/bin/bash
# Rank 1, as restart-drops-last-commits was: that fix is incomplete. state.md, as changed: "A move, a restart or a `leave` hands on the last version even if nobody
#   waited for it, unless no replica set can be made or the machine's disk fails: it refuses a write, or takes 4 s over one."
# Steps: five machines. m4's syncs take 1.5 s, and another log there is busy. A worker commits, closes, and is moved without --force. Its successor gets a sure answer
#   that lacks the commit. "gave up the last commit" is not logged; at most m4 blames healthy machines as slow.
# Cause (read, not traced): the gate now waits 4 s, and the head enters the store. But all that hands it on still goes by 1 s. Store::is_available is now false for any head while the
#   logs' queue is 1 s into a sync, so Saving::available is empty, is_left_behind and is_handing_over turn false, and the worker is released (on_handed_over would also take
#   empty goals as covering it). Nor could a member pull its pages (slow-disk-hides-saved-log).
# CONTROL=1: syncs of 0.8 s.
. "$(dirname "$(realpath "$0")")/common.sh"
cat > case.py <<'PY'
from logs_kit import *
ms = found(5, kind=SlowMachine); home, other = ms[4], ms[1]
counter, busy = Writer(home, "counter"), Writer(home, "busy"); assert counter.save(100) and busy.save(100)
def work():
    while True: busy.commit(100); time.sleep(.1)
threading.Thread(target=work, daemon=True).start(); time.sleep(2)
home.sync_takes(800 if CONTROL else 1500); counter.commit(100); counter.worker.close()
sh(f"{H} fleet move worker counter --to {other} -f fleet.toml")
heir = other.worker("counter", timeout=40); log = heir.open_log(20); count = len(list(log))
say("the old machine logged:", [line for line in open(home.name + ".log") if "warning" in line or "error" in line])
end(int(log.stamp != counter.stamp), f"the successor got {count} of 2 records: {log.stamp}, where the last commit was {counter.stamp}")
PY
PREFIX=$PREFIX HERE=$HERE R=$R PYTHONDONTWRITEBYTECODE=1 PYTHONPATH=$HERE:$PREFIX/python python3 case.py
