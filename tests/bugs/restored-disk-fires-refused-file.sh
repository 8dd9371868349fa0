#!/bin/bash
# Expected: a refused file changes nothing (R4), and a disk from a backup loses no saved state. CONTROL=1: m0 boots with its own disk.
. "$(dirname "$(realpath "$0")")/common.sh"
PYTHONDONTWRITEBYTECODE=1 PREFIX=$PREFIX R=$R PYTHONPATH=$HERE python3 -u - <<'EOF'
from operator_lab import *
f = Lab(4, 1); f.start(*f.names); f.ready(*f.names); f.save('m3', 'db', 'old'); sleep(.5); f.give('desk', f.must('m0', 'fleet', 'show').stdout)
os.system('cp -a m0/fleet.state backup'); f.must('m2', 'fleet', 'add', 'worker', 'late', '--on', 'm3'); sleep(2); f.must('desk', 'fleet', 'retire', 'machine', 'm3', '--with-workers'); f.give('m0', f.text('desk'))
need(until(lambda: 'still has workers' in open('m0.log').read(), 5), 'not refused'); f.must('m2', 'fleet', 'move', 'worker', 'late', '--to', 'm2'); f.save('m3', 'db', 'precious'); sleep(2)
f.power_off('m0', wipe=not CONTROL); CONTROL or os.rename('backup', 'm0/fleet.state'); f.start('m0'); f.ready('m0'); sleep(5); got = f.fetch('m1', 'db'); need(got.ok or 'retired' in got.said, got.said)
end(int(got.stdout != 'precious'), f'fetch db exits with {got.returncode}: {got.said}')
EOF
