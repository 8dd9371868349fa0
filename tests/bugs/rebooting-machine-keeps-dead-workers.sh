#!/bin/bash
# Expected: a joined worker that has never published is removed after `remove_after`, here 10 s. Its machine reboots every 6 s.
# CONTROL=1 leaves it running.
. "$(dirname "$(realpath "$0")")/common.sh"
PYTHONDONTWRITEBYTECODE=1 PREFIX=$PREFIX R=$R PYTHONPATH=$HERE python3 -u - <<'EOF'
from operator_lab import *
f = Lab(4, 0, '--remove-after', '10s'); f.start(*f.names); f.ready(*f.names); f.save('m3', 'job')
for _ in range(6):
    sleep(6)
    if not CONTROL: f.power_off('m3'); f.start('m3')
is_listed = any(line.startswith('job =') and 'retired' not in line for line in f.must('m0', 'fleet', 'show').stdout.splitlines())
end(int(is_listed), f'36 s after it closed, the worker is {"still there" if is_listed else "gone"}')
EOF
