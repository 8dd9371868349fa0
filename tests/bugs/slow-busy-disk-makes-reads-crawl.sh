#!/bin/bash
# Rank 3 (2 for a large log: 2 GiB would take hours on its own machine). It came with the fix of busy-logs-pass-for-hung-disk.
#   state.md: "Any worker or observer can `fetch` a state, and no backlog delays that"; J4.
# Steps: five machines. m3 is home to a quiet, saved log of 32 MB, which two healthy machines keep too, and to eight logs that commit four times a second. m3's syncs take 200 ms.
#   A reader on a healthy machine needs 14 s for the quiet log (24 s with MS=500), where 0b717b7d needs 0.1 to 0.6 s. One on m3, as a restarted worker would be, gets
#   4 MB in 15 s, where 0b717b7d reads all in 0.1 s. A former keeper that only has lingering files crawls likewise.
# Cause (read): reads share a queue with write jobs, each of which syncs up to 16 files in turn, so each stretch waits for a whole job. Such a job used to count as hung, and PagePulls went
#   to another keeper. Now it never does, and a pull stays with its first source (this disk, or the hint) however slow.
# CONTROL=1: the same slow disk, with the eight logs idle.
# Not in CI: its disk is a FUSE file system.
. "$(dirname "$(realpath "$0")")/common.sh"
cat > case.py <<'PY'
from logs_kit import *
ms = found(5, kind=SlowMachine); home = ms[3]
quiet = Writer(home, "quiet"); assert quiet.save(32 * MB); time.sleep(2.5); keepers = home.keepers("quiet"); far = next(m for m in ms if m not in keepers)
logs = [Writer(home, f"busy{i}") for i in range(8)]; assert all(one.save(100) for one in logs)
def work():
    while not time.sleep(.25): [one.commit(100) for one in logs]
if not CONTROL: threading.Thread(target=work, daemon=True).start()
home.sync_takes(int(os.environ.get("MS", 200))); time.sleep(4); got = {far: 0, home: 0}; took = {}
def read(m):
    began = time.time()
    for record in m.ask.read_log(m.ask.find("quiet"), 60): got[m] += len(record)
    took[m] = time.time() - began
for m in got: thread = threading.Thread(target=read, args=(m,), daemon=True); thread.start(); thread.join(15); say(f"a reader on {m} got {got[m] / MB:.1f} of 32 MB in", shown(took.get(m, 15)))
end(int(took.get(far, 15) > 5), f"on a healthy machine, a saved log of 32 MB with two healthy keepers took {shown(took[far]) if far in took else 'over 15 s'} to read")
PY
PREFIX=$PREFIX HERE=$HERE R=$R PYTHONDONTWRITEBYTECODE=1 PYTHONPATH=$HERE:$PREFIX/python python3 case.py
