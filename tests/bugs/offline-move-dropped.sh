#!/bin/bash
# Expected: a move is made, or the agent's log says why not. w0 has moved twice by joining. While m3's agent is stopped, its file, which
# knows of neither, is edited to move w0 there. CONTROL=1 has no earlier move.
. "$(dirname "$(realpath "$0")")/common.sh"
PYTHONDONTWRITEBYTECODE=1 PREFIX=$PREFIX HERE=$HERE R=$R PYTHONPATH=$HERE python3 -u - <<'EOF'
from operator_lab import *
f = Lab(4, 1); f.start(*f.names); f.ready(*f.names); f.save('m0', 'w0', 'saved')
for m in [] if CONTROL else ['m1', 'm2']: f.save(m, 'w0')
f.stop('m3'); f.must('m3', 'fleet', 'move', 'worker', 'w0', '--to', 'm3'); logged = os.path.getsize('m3.log'); f.start('m3'); seen = hearsay.Observer(f.file('m0'), 'm0')
if until(lambda: seen.members()[0].machine_name == 'm3', 8): end(0, 'w0 has moved')
lines = open('m3.log').read()[logged:]
end(int('w0' not in lines), f'the command exited with 0, w0 stays on {seen.members()[0].machine_name}, and the agent has logged {lines!r}')
EOF
