#!/bin/bash
# Expected: a worker that has its whole state in memory can save it again. While w0 runs, its log's files go on all three machines, whose agents
# restart. It then rewrites its log. CONTROL=1 leaves the files.
. "$(dirname "$(realpath "$0")")/common.sh"
PYTHONDONTWRITEBYTECODE=1 PREFIX=$PREFIX HERE=$HERE R=$R PYTHONPATH=$HERE python3 -u - <<'EOF'
from operator_lab import *
import glob
f = Lab(3, 1); f.start(*f.names); f.ready(*f.names); w = hearsay.Worker(f.file('m0'), 'w0'); log = w.open_log(20); list(log)
log.append(b'state', 10); w.wait_for_copies(log.commit(), 20); sleep(1); f.stop(*f.names)
files = glob.glob('m?/fleet.state/m?/logs-*/*'); need(len(files) == 3, f'the files are {files}')
for one in [] if CONTROL else files: os.remove(one)
f.start(*f.names); f.ready(*f.names); sleep(3)
try: log.begin_rewrite(); log.append(b'state', 10); log.end_rewrite(); w.wait_for_copies(log.commit(), 20)
except hearsay.Error as error: end(1, f'the rewrite is not saved: {error!r}')
end(0, 'the rewrite is saved')
EOF
