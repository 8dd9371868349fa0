#!/bin/bash
# Rank 2. J4, J1 and promises.md's preamble (they hold while a disk is slow). The fix of busy-logs-pass-for-hung-disk is incomplete. Near the known
#   frozen-disk-blocks-log-fail-over, but this disk never hangs: each sync ends after 1.5 s, well inside the 4 s that own commits are now given.
# Steps: five machines. Two workers on m4 have saved logs, and one of them commits ten times a second. m4's syncs take 1.5 s. The quiet worker commits once.
#   For as long as that lasts (35 s seen), nobody can read the quiet worker's log, though two healthy machines have its saved commit: `read_log` on another machine
#   times out with "the machines that keep the log's pages are out of reach, or have lost them". RESTART=1: so does its own successor on m4. A forced move cured it.
# Cause: the gate admits the commit, so lookups give it, and only m4 has its last page. But LogStore::serve fails every queued read once a sync has taken 1 s, and
#   PageAnswers refuses likewise. The busy ring's next write begins as soon as one ends, so no read ever gets its turn. The commit is never saved either.
#   CONTROL=1: syncs of 0.8 s.
. "$(dirname "$(realpath "$0")")/common.sh"
cat > case.py <<'PY'
from logs_kit import *
ms = found(5, kind=SlowMachine); home, other = ms[4], ms[1]
counter, busy = Writer(home, "counter"), Writer(home, "busy"); assert counter.save(100) and busy.save(100); saved = counter.stamp
def work():
    while True: busy.commit(100); time.sleep(.1)
threading.Thread(target=work, daemon=True).start(); time.sleep(2)
home.sync_takes(800 if CONTROL else 1500); counter.commit(100); time.sleep(5); bad = []
def attempt(what, act):
    began = time.time()
    try: log = act(); say(what, "read", len(list(log)), "records in", shown(time.time() - began))
    except hearsay.TimedOut as error: say(what, "timed out after 10 s:", error); bad.append(what)
attempt("a reader on a healthy machine", lambda: other.ask.read_log(other.ask.find("counter"), 10))
if os.environ.get("RESTART"): counter.worker.close(); heir = home.worker("counter", timeout=20)
else: sh(f"{H} fleet move worker counter --to {other} --force -f fleet.toml"); heir = other.worker("counter", timeout=20)
attempt("its successor", lambda: heir.open_log(10))
end(int(bool(bad)), f"a saved log could not be read by {' or '.join(bad)}" if bad else "the log was read")
PY
PREFIX=$PREFIX HERE=$HERE R=$R PYTHONDONTWRITEBYTECODE=1 PYTHONPATH=$HERE:$PREFIX/python python3 case.py
