#!/bin/bash
# Expected: each start of a worker is above its earlier ones. m4 is cut off, and its closed worker is taken over on m0. Then it starts on m4,
# which knows of no move. CONTROL=1 heals the cut first.
. "$(dirname "$(realpath "$0")")/common.sh"
PYTHONDONTWRITEBYTECODE=1 PREFIX=$PREFIX HERE=$HERE R=$R PYTHONPATH=$HERE python3 -u - <<'EOF'
from operator_lab import *
f = Lab(5, 5); f.start(*f.names); f.ready(*f.names); f.save('m4', 'w4', 'first'); f.cut('m4'); sleep(6)
with f.open('m0', 'w4', take_over=True, timeout=30) as w: moved = w.tick()
if CONTROL: f.heal('m4'); sleep(6)
try: again = f.open('m4', 'w4').tick()
except (hearsay.TimedOut, hearsay.NameInUse) as error: end(0, f'w4 does not start on m4: {error}')
end(int(again < moved), f'w4 started as {moved} on m0, and then as {again} on m4')
EOF
