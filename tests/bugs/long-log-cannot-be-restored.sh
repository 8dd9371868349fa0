#!/bin/bash
# Expected: a backup that exited with 0 can be restored under the same settings. Its log has three unfinished rewrites, each of 0.8 of `log_quota`.
# CONTROL=1 ends each rewrite.
. "$(dirname "$(realpath "$0")")/common.sh"
PYTHONDONTWRITEBYTECODE=1 PREFIX=$PREFIX R=$R PYTHONPATH=$HERE python3 -u - <<'EOF'
from operator_lab import *
f = Lab(3, 1, '--log-quota', '1MiB'); f.start(*f.names); f.ready(*f.names)
for _ in range(3):
    with hearsay.Worker(f.file('m0'), 'w0') as w, w.open_log(30) as log:
        list(log); log.begin_rewrite()
        for _ in range(80): log.append(bytes(10 << 10), 30)
        if CONTROL: log.end_rewrite()
        w.wait_for_copies(log.commit(), 30)
f.must('m0', 'snapshot', '--out', 'saved'); f.power_off(*f.names, wipe=True); f.start(*f.names); f.ready(*f.names)
restored = f.run('m0', 'restore', 'saved'); need(restored.ok or 'log_quota' in restored.said, restored.said)
end(int(not restored.ok), ' '.join(restored.stdout.splitlines()[-1].split()))
EOF
