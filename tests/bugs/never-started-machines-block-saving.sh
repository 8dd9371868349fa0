#!/bin/bash
# Expected: machines that have never started hold up no save. Three of a new fleet's five are started. CONTROL=1 starts all.
. "$(dirname "$(realpath "$0")")/common.sh"
PYTHONDONTWRITEBYTECODE=1 PREFIX=$PREFIX HERE=$HERE R=$R PYTHONPATH=$HERE python3 -u - <<'EOF'
from operator_lab import *
f = Lab(5, 1); f.start(*f.names[:5 if CONTROL else 3]); w = hearsay.Worker(f.file('m0'), 'w0', timeout=30)
try: w.wait_for_copies(w.publish(b'state'), 20)
except hearsay.TimedOut as error: end(1, f'nothing is saved in 20 s: {error}')
end(0, 'it is saved')
EOF
