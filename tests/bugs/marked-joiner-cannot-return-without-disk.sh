#!/bin/bash
# Expected: "With the same addresses and options it needs no change of the record, so it can come back without its disk while the fleet waits
# for its vote" (joining.md). A joined machine is marked short-lived. After a power loss of all, it returns by the same command with an empty disk.
# CONTROL=1 leaves out the mark.
. "$(dirname "$(realpath "$0")")/common.sh"
PYTHONDONTWRITEBYTECODE=1 PREFIX=$PREFIX R=$R PYTHONPATH=$HERE python3 -u - <<'EOF'
from operator_lab import *
f = Lab(3, 1); f.start(*f.names); f.ready(*f.names); f.join('j', 'm0'); f.ready('j'); f.save('m0', 'w0', 'one'); sleep(3)
if not CONTROL: need('taken it up' in f.must('m0', 'fleet', 'mark', 'short-lived', 'j').said, 'the mark was not made')
need(until(lambda: f.run('j', 'status', '--safe-to-stop').ok), 'never safe'); sleep(2)
f.power_off(*f.names, 'j'); f.power_off('j', wipe=True); f.start(*f.names, 'j')
r = f.run('m0', 'publish', '--as', 'w0', '--timeout', '40s', 'two')
end(int(not r.ok), f'publish exits with {r.returncode}; j says: ' + open('j.log').read().splitlines()[-1])
EOF
