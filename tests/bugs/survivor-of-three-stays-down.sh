#!/bin/bash
# Expected: a fleet of three needs no recovery to give up all but one. Two machines of a joinable fleet die, and the third reboots. The
# operator retires both there, and writes them off. CONTROL=1 also runs `fleet recover`.
. "$(dirname "$(realpath "$0")")/common.sh"
PYTHONDONTWRITEBYTECODE=1 PREFIX=$PREFIX HERE=$HERE R=$R PYTHONPATH=$HERE python3 -u - <<'EOF'
from operator_lab import *
f = Lab(3, 1, '--joinable', 'true'); f.start(*f.names); f.ready(*f.names); f.save('m0', 'w0', 'saved'); f.power_off(*f.names); f.start('m0'); sleep(2)
for m in 'm1', 'm2': f.must('m0', 'fleet', 'retire', 'machine', m); f.must('m0', 'fleet', 'write-off', m)
if CONTROL: sleep(2); f.must('m0', 'fleet', 'recover')
try: hearsay.Worker(f.file('m0'), 'w0', timeout=20)
except (hearsay.TimedOut, hearsay.NoAgent) as error: end(1, f'w0 has not opened 20 s after both write-offs: {error}')
end(0, 'w0 opens')
EOF
