#!/bin/bash
# Expected: a backup that cannot be sure still has what is in reach, of a log as of a published state. Two of three machines are off, and the
# third has restarted its agent. CONTROL=1 leaves them on.
. "$(dirname "$(realpath "$0")")/common.sh"
PYTHONDONTWRITEBYTECODE=1 PREFIX=$PREFIX HERE=$HERE R=$R PYTHONPATH=$HERE python3 -u - <<'EOF'
from operator_lab import *
f = Lab(3, 1); f.start(*f.names); f.ready(*f.names); f.save('m0', 'w0', 'state')
with f.open('m0', 'logged') as w: log = w.open_log(20); log.append(b'record', 10); w.wait_for_copies(log.commit(), 20)
if not CONTROL: f.power_off('m1', 'm2')
f.stop('m0'); f.start('m0'); sleep(6); backup = f.run('m0', 'snapshot', '--out', 'backup'); files = os.listdir('backup')
need(any(one.startswith('w0') for one in files), f'the backup has {files}: {backup.said}')
end(int(not any(one.startswith('logged') for one in files)), f'the backup exits with {backup.returncode}, and has {sorted(files)}')
EOF
