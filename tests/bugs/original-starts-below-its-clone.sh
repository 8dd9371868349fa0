#!/bin/bash
# Expected: each start of a worker is above its earlier ones. m4 runs on behind a cut, while another host starts under its name, with a
# copy of its disk. w4 starts on that clone, and then on the original. CONTROL=1 has both starts on the clone.
. "$(dirname "$(realpath "$0")")/common.sh"
PYTHONDONTWRITEBYTECODE=1 PREFIX=$PREFIX HERE=$HERE R=$R PYTHONPATH=$HERE python3 -u - <<'EOF'
from operator_lab import *
f = Lab(5, 5); f.start(*f.names); f.ready(*f.names)
def start(m):
    with hearsay.Worker(f.file(m), 'w4', timeout=20) as w: return w.tick()
start('m4'); f.cut('m4'); sleep(5); twin = f.twin('m4', with_disk=True); first = start(twin)
try: second = start(twin if CONTROL else 'm4')
except (hearsay.TimedOut, hearsay.NoAgent, hearsay.Superseded) as error: end(0, f'w4 does not start again: {error}')
end(int(second < first), f'w4 started as {first} on the clone, and then as {second}')
EOF
