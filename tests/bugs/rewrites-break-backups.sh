#!/bin/bash
# Expected: `snapshot --out` backs up a log (J13), and a commit that is being read lasts for ten minutes after a rewrite (J5).
# The disks have 420 MiB, where the manual's sizing asks for 384 at a `log_quota` of 64. A table of 24 MB is kept as logs.md says,
# and is rewritten every few seconds. A machine behind 10 Mbit/s takes a backup, which needs about 30 s. It gets three tries, since the
# manual says to take another. CONTROL=1 has disks of 1.5 GB.
# Cause (read): LogRemoval::tick keeps replaced files only while they take less than is free, and does not know that one is being read.
# `snapshot` does not try again, and then prints "its log is not saved" of a log that is saved ten times a second.
# Not in CI: it takes a minute or more.
. "$(dirname "$(realpath "$0")")/common.sh"
AT_EXIT='umount -l $T/*/lib'; export PREFIX T R; PYTHONDONTWRITEBYTECODE=1 PYTHONPATH=$HERE python3 -u - <<'EOF'
from user_kit import *
ms = found(4, '--workers 0 --log-quota 64MiB', zones='', disk='1500m' if CONTROL else '420m'); keys = 6000
store = ms[0].py(STORE, 'store'); feed = ms[0].py(FEED, 'feed', 'store', keys, 4096, 1500, 0)
need(until(lambda: delivered(feed) > 2.2 * keys, 60), store.lines()); far = min(ms, key=Host.used); far.rate('10mbit'); took = []
for _ in range(3):
    before = delivered(feed); r = far.run('rm -rf backup; hearsay snapshot --out backup', timeout=100); took.append(round(r.took))
    need(store.poll() is None and delivered(feed) - before > 2 * keys, 'the log was not rewritten meanwhile')
    if r.ok: end(0, f'the backup is whole; the tries took {took} s')
end(1, f'no backup: three tries exited with {r.returncode} after {took} s: ' + ' '.join(r.stderr.split()))
EOF
