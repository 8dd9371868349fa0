#!/bin/bash
# Expected: after a power loss from which all return, workers open with no operator. One of three machines has left before it.
# CONTROL=1 has none leave.
. "$(dirname "$(realpath "$0")")/common.sh"
PYTHONDONTWRITEBYTECODE=1 PREFIX=$PREFIX HERE=$HERE R=$R PYTHONPATH=$HERE python3 -u - <<'EOF'
from operator_lab import *
f = Lab(3, 1); f.start(*f.names); f.ready(*f.names); f.save('m0', 'w0', 'saved'); rest = f.names if CONTROL else f.names[:2]
if not CONTROL: f.must('m2', 'leave', '-m', 'm2'); sleep(2)
f.power_off(*f.names); f.start(*rest)
try: hearsay.Worker(f.file('m0'), 'w0', timeout=20)
except (hearsay.TimedOut, hearsay.NoAgent) as error: end(1, f'w0 has not opened in 20 s: {error}')
end(0, 'w0 opens')
EOF
