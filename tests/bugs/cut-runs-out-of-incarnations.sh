#!/bin/bash
# Expected: a worker restarts in place while its machine is cut off. It does so 20,000 times. CONTROL=1 cuts nothing.
. "$(dirname "$(realpath "$0")")/common.sh"
PYTHONDONTWRITEBYTECODE=1 PREFIX=$PREFIX HERE=$HERE R=$R PYTHONPATH=$HERE python3 -u - <<'EOF'
from operator_lab import *
f = Lab(5, 1); f.start(*f.names); f.ready(*f.names)
if not CONTROL: f.cut('m0')
for starts in range(20000):
    try: hearsay.Worker(f.file('m0'), 'w0', timeout=10).close()
    except (hearsay.TimedOut, hearsay.NoAgent) as error: end(1, f'w0 does not open after {starts} starts: {error}')
end(0, 'w0 started 20,000 times')
EOF
