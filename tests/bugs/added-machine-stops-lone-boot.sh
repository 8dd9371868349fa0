#!/bin/bash
# Expected: a worker restarts in place after a reboot. A fleet of one has a second machine added, and reboots before that has started.
# CONTROL=1 adds none.
. "$(dirname "$(realpath "$0")")/common.sh"
PYTHONDONTWRITEBYTECODE=1 PREFIX=$PREFIX HERE=$HERE R=$R PYTHONPATH=$HERE python3 -u - <<'EOF'
from operator_lab import *
f = Lab(1, 1); f.found(); f.save('m0', 'w0', 'saved')
if not CONTROL: f.must('m0', 'fleet', 'add', 'machine', 'm1', f.address('m1')); sleep(2)
f.power_off('m0'); f.start('m0')
try: hearsay.Worker(f.file('m0'), 'w0', timeout=20)
except (hearsay.TimedOut, hearsay.NoAgent) as error: end(1, f'w0 has not opened in 20 s: {error}')
end(0, 'w0 opens')
EOF
