#!/bin/bash
# Expected: one dead machine of nine stops no save. The three of w8's replica set lose power, and one stays off. CONTROL=1 brings all back.
. "$(dirname "$(realpath "$0")")/common.sh"
PYTHONDONTWRITEBYTECODE=1 PREFIX=$PREFIX HERE=$HERE R=$R PYTHONPATH=$HERE python3 -u - <<'EOF'
from operator_lab import *
f = Lab(9, 9); f.start(*f.names); f.ready(*f.names); f.save('m8', 'w8', 'first'); sleep(3)
members = f.keepers('m8')
f.power_off(*members); f.start(*members[0 if CONTROL else 1:]); w = hearsay.Worker(f.file('m8'), 'w8', timeout=30)
try: w.wait_for_copies(w.publish(b'second'), 20)
except hearsay.TimedOut as error: end(1, f'nothing is saved in 20 s: {error}')
end(0, 'it is saved')
EOF
