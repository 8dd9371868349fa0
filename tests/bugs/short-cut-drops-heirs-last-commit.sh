#!/bin/bash
# Rank 3 (1 if a cut of 1.5 s does not count as "no replica set can be made"). state.md: a move or a restart hands on the last version even if nobody waited for it.
# Steps: five machines. A worker with a log of 20 MB moves to a machine that has no copy (30 Mbit/s), commits, closes, and is moved back without --force. While that machine
#   still copies the log, it is cut off for 1.5 s. It gives the commit up at once, though it cannot release the worker until the cut has healed anyway.
#   A restart in place, with a successor waiting, does the same. A restart of its agent, a pause of 1.2 s and a disk stall of 2 s lose nothing there.
# Cause: Publications::hold_head gives up on any failure of the gate, even the first Failure::out_of_reach, which gets no patience at all.
# CONTROL=1: no cut.
. "$(dirname "$(realpath "$0")")/common.sh"
cat > case.py <<'PY'
from logs_kit import *
ms = found(5); home = ms[4]
first = Writer(home, "counter"); assert first.save(20 * MB); time.sleep(2.5)
keepers = home.keepers("counter"); heir = next(m for m in ms if m not in keepers); first.worker.close(); heir.rate(30)
sh(f"{H} fleet move worker counter --to {heir} -f fleet.toml")
worker = heir.worker("counter", timeout=20); log = worker.open_log(20); log.append(b"last"); last = log.commit(); worker.close()
sh(f"{H} fleet move worker counter --to {home} -f fleet.toml"); time.sleep(1)
if not CONTROL: cut(heir); time.sleep(1.5); cut()
stamp = home.worker("counter", timeout=40).open_log(30).stamp
say([line for line in open(heir.name + ".log") if "warning" in line])
end(int(stamp != last), f"the successor got {stamp}, and the last commit was {last}")
PY
PREFIX=$PREFIX HERE=$HERE R=$R PYTHONDONTWRITEBYTECODE=1 PYTHONPATH=$HERE:$PREFIX/python python3 case.py
