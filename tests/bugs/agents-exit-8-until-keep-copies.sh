#!/bin/bash
# Expected: disks that are put back stop no agent. w0 moves and saves. All five machines lose power, and each one's file `record` is put back
# from before the move. CONTROL=1 puts none back.
. "$(dirname "$(realpath "$0")")/common.sh"
PYTHONDONTWRITEBYTECODE=1 PREFIX=$PREFIX HERE=$HERE R=$R PYTHONPATH=$HERE python3 -u - <<'EOF'
from operator_lab import *
f = Lab(5, 1); f.start(*f.names); f.ready(*f.names); f.save('m0', 'w0', 'first'); sleep(2)
for m in f.names: shutil.copy(f'{m}/fleet.state/{m}/record', f'{m}.record')
f.save('m4', 'w0', 'moved'); sleep(1); f.power_off(*f.names)
for m in [] if CONTROL else f.names: shutil.copy(f'{m}.record', f'{m}/fleet.state/{m}/record')
f.start(*f.names); sleep(12); stopped = {m: p.returncode for m, p in f.agents.items() if p.poll() is not None}
end(int(bool(stopped)), f'the agents that have exited, with their codes: {stopped}')
EOF
