#!/bin/bash
# Expected: a worker of a dead machine "that opens with `join` and `take_over` moves itself" (docs/running.md, R5, R7), also where workers run as `worker_group`.
# CONTROL=1 runs it as the agent's user.
. "$(dirname "$(realpath "$0")")/common.sh"
chmod 755 "$T" "$R"; init --machines 4 --workers 4 --agent-user 0 --worker-group 4100; chmod 644 fleet.toml; agents 4
export PYTHONPATH=$PREFIX/python PYTHONDONTWRITEBYTECODE=1
python3 -c "
import hearsay
w = hearsay.Worker('fleet.toml', 'w3', timeout=15); w.wait_for_copies(w.publish(b'precious'), timeout=15); w.close()" || exit 99
kill -9 ${AGENT[m3]}; sleep 0.2; rm -rf "$R/m3"; sleep 3
# As on a host of its own, the worker sees only m0's run folder.
mkdir own; unshare --mount bash -ec 'mount --bind $0/m0 own; mount -t tmpfs -o mode=755 none $0; mkdir $0/m0; mount --bind own $0/m0; exec "$@"' "$R" python3 -c "
import hearsay, os, sys
if not os.environ.get('CONTROL'): os.setgroups([]); os.setgid(4100); os.setuid(4001)
try: w = hearsay.Worker('fleet.toml', 'w3', join=True, take_over=True, timeout=10); print('w3 resumes on m0 from', w.fetch(w.id, 5).bytes)
except hearsay.Error as e: print('w3 cannot open on m0:', repr(e)); sys.exit(1)"
