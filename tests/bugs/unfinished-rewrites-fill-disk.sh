#!/bin/bash
# Expected: a disk needs twice `log_quota` for each log. With a quota of 4 MiB, ten incarnations each commit 2 MiB of a rewrite, and end
# before it does. CONTROL=1 has each end its rewrite.
. "$(dirname "$(realpath "$0")")/common.sh"
PYTHONDONTWRITEBYTECODE=1 PREFIX=$PREFIX HERE=$HERE R=$R PYTHONPATH=$HERE python3 -u - <<'EOF'
from operator_lab import *
f = Lab(3, 1, '--log-quota', '4MiB'); f.start(*f.names); f.ready(*f.names)
for _ in range(10):
    with hearsay.Worker(f.file('m0'), 'w0') as w:
        log = w.open_log(20); list(log)
        try:
            log.begin_rewrite()
            for _ in range(32): log.append(bytes(64 << 10), 10)
            if CONTROL: log.end_rewrite()
            w.wait_for_copies(log.commit(), 20)
        except hearsay.TooLarge: pass
size = sum(map(len, hearsay.Observer(f.file('m0'), 'm0').read_log(0, 20))) >> 20
end(int(size > 8), f'the log has {size} MiB')
EOF
