#!/bin/bash
# Expected: a version that is published and confirmed after a recovery is kept. a publishes 4 after the recovery, before its agent is back. CONTROL=1: after.
. "$(dirname "$(realpath "$0")")/common.sh"
PYTHONDONTWRITEBYTECODE=1 PREFIX=$PREFIX R=$R PYTHONPATH=$HERE python3 -u - <<'EOF'
from operator_lab import *
f = Lab(6, 1); f.start(*f.names); f.ready(*f.names); lost = ['m2', 'm3', 'm4']
w = f.open('m0', 'a'); w.wait_for_copies(w.publish(b'1'), 15); sleep(1)
f.stop('m0', 'm1', 'm5'); sleep(4); f.join('j', 'm2,m0'); f.ready('j')
f.save('j', 'a', '3, saved', take_over=True); sleep(1)
f.power_off(*lost, wipe=True); f.power_off('j'); f.start('m1', 'm5'); sleep(2); f.must('m1', 'fleet', 'recover')
f.start(*lost); f.ready(*lost); sleep(2)
if CONTROL: f.start('m0'); sleep(4)
v = w.publish(b'4, saved')
if not CONTROL: f.start('m0')
w.wait_for_copies(v, 20); print('confirmed;', f.fetch('m1', 'a').said); f.start('j'); f.ready('j'); sleep(8)
r = f.fetch('m1', 'a'); got = r.stdout if r.ok else {1: 'EMPTY'}.get(r.returncode, 'unsure')
end(int(got not in ('4, saved', 'unsure')), f'`4, saved` was the last publish and save, and 8 s after j returned a sure fetch gives {got!r}')
EOF
