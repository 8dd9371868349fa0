#!/bin/bash
# Rank 1, but it takes one bad page on all three keepers. J4: a read by incarnation gives its last commit. The fix of bad-page-of-replaced-log-stops-saves
#   brings returning-disk-revives-old-commit back.
# Steps: five machines. A log saves one commit; a keeper powers off; it saves two more. A successor replaces the log by published state (with BY_LOG=1 by a log, which holds). The old log's last page
#   goes bad on its three keepers, one reboots, and the change of set leaves that incarnation behind. The absent keeper returns, as the worker's new home. Every machine
#   now gives the first of the three saved commits as that incarnation's last, as sure.
# Cause: can_leave_damage_behind drops an incarnation when no *member* has an older commit of it, and leaves no trace. A published version has no outlives_earlier,
#   so SetReading::is_outlived has nothing to go by when a former member brings one.
# CONTROL=1: no damage; all three are given.
. "$(dirname "$(realpath "$0")")/common.sh"
cat > case.py <<'PY'
from logs_kit import *
import glob
ms = found(5); home = ms[4]
w = Writer(home, "counter"); assert w.save(100); first = w.stamp; time.sleep(2.5)
away = next(m for m in home.keepers("counter") if m is not home); away.power_off()
assert w.save(100) and w.save(100); last = w.stamp; time.sleep(1); keepers = home.keepers("counter"); say("away", away, "keepers", keepers)
files = [f for m in keepers for f in glob.glob(m.disk + "/logs-*/*")]; w.worker.close()
def anew():
    worker = home.worker("counter", timeout=20)
    if not os.environ.get("BY_LOG"): worker.wait_for_copies(worker.publish(b"anew"), 15); return worker.close()
    stamp = worker.read_log(worker.id, 20).stamp; log = worker.open_log(20, replaces=stamp)
    log.append(b"anew"); worker.wait_for_copies(log.commit(), 15); worker.close()
anew()
if not CONTROL:
    for f in files:
        with open(f, "r+b") as file: file.seek(2 * 4096 + 30); file.write(b"rot")
time.sleep(5); say([m.metric("logs_damaged") for m in keepers])
keepers[-1].power_off(); keepers[-1].boot(); time.sleep(4); anew(); say([m.metric("logs_damaged") for m in keepers])
sh(f"{H} fleet move worker counter --to {away} -f fleet.toml"); away.boot(); time.sleep(1)
time.sleep(5); wrong = []
for m in ms:
    try: log = m.ask.read_log(m.ask.find("counter"), 2, incarnation=last.incarnation); say(m, log.stamp, len(list(log)), "records"); wrong += [m] * (log.stamp.known and log.stamp != last)
    except hearsay.TimedOut as error: say(m, error)
end(int(bool(wrong)), f"{wrong} give the first of three saved commits as its incarnation's last" if wrong else "nothing stale was given")
PY
PREFIX=$PREFIX HERE=$HERE R=$R PYTHONDONTWRITEBYTECODE=1 PYTHONPATH=$HERE:$PREFIX/python python3 case.py
