#!/bin/bash
# Expected: a reliable answer gives the cause `machine_unheard` only for a machine that is unheard. Five machines are backed up. A worker is
# added on m4, runs and closes. Then the disks are put back, so that the record lacks it, while three fleet files still have it. Their disks are emptied, so the
# record cannot change. CONTROL=1 empties none.
. "$(dirname "$(realpath "$0")")/common.sh"
PYTHONDONTWRITEBYTECODE=1 PREFIX=$PREFIX HERE=$HERE R=$R PYTHONPATH=$HERE python3 -u - <<'EOF'
from operator_lab import *
f = Lab(5, 5); f.start(*f.names); f.ready(*f.names); sleep(1)
for m in f.names: shutil.copytree(f'{m}/fleet.state', f'{m}.backup')
f.must('m0', 'fleet', 'add', 'worker', 'late', '--on', 'm4'); seen = set()
for m in f.names[1:3]: f.give(m, f.text('m0'))
f.save('m4', 'late')
sleep(1)
for m in f.names:
    f.power_off(m, wipe=True)
    if CONTROL or m > 'm2': os.rename(f'{m}.backup', f'{m}/fleet.state')
f.start(*f.names); sleep(10)
for m in f.names:
    try: answer = hearsay.Observer(f.file(m), m).silent(1)
    except hearsay.Error as error: print(m, error); continue
    if answer.coverage.reliable and answer.coverage.machines_heard == 5: seen |= {(m, p.worker) for p in answer.workers if p.cause == hearsay.Cause.MACHINE_UNHEARD}
end(int(bool(seen)), f'with every machine heard, reliable answers give `machine_unheard` for these askers and workers: {sorted(seen)}')
EOF
