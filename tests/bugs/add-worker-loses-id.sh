#!/bin/bash
# Expected: when `fleet add worker` exits with 0, that worker is added. It runs on m0 during a short cut, in which another worker joins on m1.
# CONTROL=1 has none join.
. "$(dirname "$(realpath "$0")")/common.sh"
PYTHONDONTWRITEBYTECODE=1 PREFIX=$PREFIX HERE=$HERE R=$R PYTHONPATH=$HERE python3 -u - <<'EOF'
from operator_lab import *
f = Lab(5, 1); f.start(*f.names); f.ready(*f.names); seen = hearsay.Observer(f.file('m1'), 'm1'); f.cut('m0')
if not CONTROL: f.save('m1', 'joined')
add = sp.Popen(f.command('m0', 'fleet', 'add', 'worker', 'added', '--on', 'm0')); add.wait(); f.heal('m0')
if add.returncode: end(0, f'it exits with {add.returncode}')
names = lambda: [one.name for one in seen.members()]
end(int(not until(lambda: 'added' in names(), 10)), f'it exits with 0, and the fleet has {names()}')
EOF
