#!/bin/bash
# Expected: an agent's advice is right. Five times, w0's machine is cut off, w0 is taken over on another, and the cut heals. No file is edited,
# so no log may advise installing one. CONTROL=1 moves w0 with no cut.
. "$(dirname "$(realpath "$0")")/common.sh"
PYTHONDONTWRITEBYTECODE=1 PREFIX=$PREFIX HERE=$HERE R=$R PYTHONPATH=$HERE python3 -u - <<'EOF'
from operator_lab import *
f = Lab(7, 1); f.start(*f.names); f.ready(*f.names); worker = f.open('m6', 'w0')
for old, new in [('m6', 'm5'), ('m5', 'm6')] * 2 + [('m6', 'm5')]:
    worker.close() if CONTROL else f.cut(old)
    sleep(1 if CONTROL else 6); worker = f.open(new, 'w0', take_over=True, timeout=30); f.heal(old); sleep(3)
    if lines := [line for line in open(f'{old}.log') if 'install that file' in line]: end(1, lines[0].strip())
end(0, 'no log advises that')
EOF
