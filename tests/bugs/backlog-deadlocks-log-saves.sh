#!/bin/bash
# Expected: overload costs only time, and all is normal again once the backlog has gone (I4). The promises hold while a disk is full.
# Five machines have default settings, and disks of 600 MB, which is less than `spill_quota`. A worker confirms each batch once its
# log has saved it, as promise 9 asks. It is paused while 500 MB of rows arrive, and then runs again. The sender has finished.
# It can never save again, so it never reads on, and the backlog that fills the disk never goes. CONTROL=1 sends 200 MB.
# Cause: a spilled queue may grow until 64 MiB are free (SpillFiles::kSpareBytes, src/agent/spill_files.hpp), but a log writes only
# while 256 MiB are (LogFiles::kLeftFreeBytes, LogFiles::put). And a commit needs its own machine's disk, though four others have room.
# Not in CI: it takes a minute or more.
. "$(dirname "$(realpath "$0")")/common.sh"
AT_EXIT='umount -l $T/*/lib'; export PREFIX T R; PYTHONDONTWRITEBYTECODE=1 PYTHONPATH=$HERE python3 -u - <<'EOF'
from user_kit import *
ms = found(5, disk='600m'); m0, m1 = ms[:2]; rows = 2000 if CONTROL else 5000
store = m1.py(STORE, 'store'); need(until(store.lines), 'the store did not start'); store.send_signal(signal.SIGSTOP)
feed = m0.py('''
w = hearsay.Worker(F, "feed", join=True); to, done = w.find("store"), 0
try:
    for sent in range(1, int(sys.argv[1]) + 1): id = w.send(to, struct.pack("QQ", sent % 50, sent).ljust(100000), 5, tag=sent)
except hearsay.TimedOut: sent -= 1  # A queue that takes no more is fine.
print("sent", sent); print("last", w.wait_for_outcome(id))''', rows)
need(until(feed.lines, 60) and feed.lines()[0].startswith('sent'), feed.lines()); sleep(3); full = m1.used()
need(full > 150, f'only {full} MB were spilled'); store.send_signal(signal.SIGCONT)
if until(lambda: feed.last().startswith('last'), 90): end(0 if feed.last() == 'last delivered' else 1, f'{feed.lines()}, from a backlog of {full} MB')
need(store.poll() is None, store.lines())
end(1, f"90 s after its reader woke, m1's disk has {m1.used()} MB of {full}, and its log has {check(m0, 'store', 50).split()[-1]} rows of {rows}")
EOF
