#!/bin/bash
# Expected: an error names its cause. A log's files go on all three machines, while their agents are stopped. With all running again, a backup
# must not advise starting them or writing them off. CONTROL=1 leaves the files.
. "$(dirname "$(realpath "$0")")/common.sh"
PYTHONDONTWRITEBYTECODE=1 PREFIX=$PREFIX HERE=$HERE R=$R PYTHONPATH=$HERE python3 -u - <<'EOF'
from operator_lab import *
import glob
f = Lab(3, 1); f.start(*f.names); f.ready(*f.names)
with f.open('m0', 'w0') as w: log = w.open_log(20); log.append(b'record', 10); w.wait_for_copies(log.commit(), 20)
sleep(1); f.stop(*f.names); files = glob.glob('m?/fleet.state/m?/logs-*/*'); need(len(files) == 3, f'the files are {files}')
for one in [] if CONTROL else files: os.remove(one)
f.start(*f.names); f.ready(*f.names); sleep(3); backup = f.run('m0', 'snapshot', '--out', 'backup')
end(int(bool(re.search('start them|write-off|write them off', backup.said))), f'the backup exits with {backup.returncode}: {" ".join(backup.said.split())}')
EOF
