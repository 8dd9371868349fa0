#!/bin/bash
# Expected: a sure fetch gives the last saved version. m1 and m2 of three run on behind a cut, and others start under their names, with copies of their disks.
# CONTROL=1 switches them off first, as the manual demands.
. "$(dirname "$(realpath "$0")")/common.sh"
PYTHONDONTWRITEBYTECODE=1 PREFIX=$PREFIX R=$R PYTHONPATH=$HERE python3 -u - <<'EOF'
from operator_lab import *
f = Lab(3, 1); f.start(*f.names); f.ready(*f.names); f.save('m0', 'w0', 'old'); sleep(1); f.cut('m1', 'm2')
if CONTROL: f.power_off('m1', 'm2')
sleep(5)
for m in 'm1', 'm2': f.twin(m, with_disk=True)
sleep(5); f.save('m0', 'w0', 'new'); got = f.fetch('m1', 'w0')
end(int(got.ok and got.stdout != 'new'), f'`new` is saved, and a fetch on the old m1 exits with {got.returncode}: {got.said}')
EOF
