#!/bin/bash
# Rank 1 by the letter (a sure, wrong `empty`), though nothing is destroyed. Promise 8: a fetch "says `empty` only if nothing was saved"; state.md: the last
#   version of three earlier incarnations is kept. The fix's page accepts hiding "even before that is saved", but here the rewrite is never saved, never was the state, and the hiding lasts.
# Steps: five machines. Incarnation 1 saves. Incarnation 2, cut off, commits a rewrite that nobody gets, and its machine powers off. Incarnation 3 takes over elsewhere, resumes from 1's commit
#   and saves. read_log(incarnation=1) gives that commit. The old machine boots and hands on its unsaved head. From then on every machine surely says that 1 saved nothing.
# Cause: SetReading::note takes `outlives_earlier` from any head, though a later incarnation went on from the earlier one's commit and not from that head.
# CONTROL=1: the unsaved commit is no rewrite.
. "$(dirname "$(realpath "$0")")/common.sh"
cat > case.py <<'PY'
from logs_kit import *
ms = found(5); home, other = ms[4], ms[1]
first = Writer(home, "counter"); assert first.save(100); saved = first.stamp; first.worker.close()
second = Writer(home, "counter"); cut(home); time.sleep(.2)
if not CONTROL: second.log.begin_rewrite()
second.log.append(b"never saved")
if not CONTROL: second.log.end_rewrite()
second.log.commit(); time.sleep(1); home.power_off(); cut()
sh(f"{H} fleet move worker counter --to {other} --force -f fleet.toml")
third = Writer(other, "counter", timeout=20); assert third.log.stamp == saved and third.save(100)
def ask():
    logs = [m.ask.read_log(m.ask.find("counter"), 5, incarnation=saved.incarnation).stamp for m in ms[:4]]; say(logs); return logs
ask(); home.boot(); time.sleep(7); wrong = sum(stamp != saved for stamp in ask())
end(int(bool(wrong)), f"{wrong} of 4 machines surely deny the saved commit from which the running worker resumed")
PY
PREFIX=$PREFIX HERE=$HERE R=$R PYTHONDONTWRITEBYTECODE=1 PYTHONPATH=$HERE:$PREFIX/python python3 case.py
