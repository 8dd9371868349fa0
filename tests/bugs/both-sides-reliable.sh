#!/bin/bash
# Expected: at most one side of a cut is reliable. Two machines are cut apart. CONTROL=1 cuts one from two others.
. "$(dirname "$(realpath "$0")")/common.sh"
PYTHONDONTWRITEBYTECODE=1 PREFIX=$PREFIX HERE=$HERE R=$R PYTHONPATH=$HERE python3 -u - <<'EOF'
from operator_lab import *
f = Lab(3 if CONTROL else 2, 2); f.found(); sides = [hearsay.Observer(f.file(m), m) for m in ('m0', 'm1')]
need(until(lambda: all(one.coverage().reliable for one in sides)), 'both are reliable at first'); f.cut('m0'); sleep(6)
reliable = [one.silent(1).coverage.reliable for one in sides]
end(int(all(reliable)), f'6 s into the cut, `reliable` is {reliable} on its two sides')
EOF
