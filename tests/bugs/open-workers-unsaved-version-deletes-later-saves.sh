#!/bin/bash
# Expected: a sure fetch gives the last saved version or a later one (promise 8); only a worker that has saved SINCE a recovery loses its lost stay.
# While the agents of m0, m1 and m5 are stopped, `a` publishes 2 on m0 and stays open. j joins, takes `a` over and saves 3. m2 to m4 are lost, j loses power.
# The operator recovers and replaces those three. `a` never publishes again. j boots. CONTROL=1: `a` does not publish 2.
. "$(dirname "$(realpath "$0")")/common.sh"
PYTHONDONTWRITEBYTECODE=1 PREFIX=$PREFIX R=$R PYTHONPATH=$HERE python3 -u - <<'EOF'
from operator_lab import *
f = Lab(6, 1); f.start(*f.names); f.ready(*f.names); lost = ['m2', 'm3', 'm4']
w = f.open('m0', 'a'); w.wait_for_copies(w.publish(b'1'), 15); sleep(1)
if os.environ.get('HOW') == 'restart':  # 2 is saved long before, but only after `a` has restarted in place.
    f.agents['m0'].send_signal(signal.SIGSTOP); w.publish(b'2'); w.close(); f.agents['m0'].send_signal(signal.SIGCONT); w = f.open('m0', 'a'); sleep(2); f.stop('m0', 'm1', 'm5')
else:
    f.stop('m0', 'm1', 'm5')
    if not CONTROL: w.publish(b'2, never saved')
sleep(4); f.join('j', 'm2,m0'); f.ready('j')
f.save('j', 'a', '3, saved', take_over=True); sleep(1)
f.power_off(*lost, wipe=True); f.power_off('j'); f.start('m0', 'm1', 'm5'); sleep(2); f.must('m0', 'fleet', 'recover')
f.start(*lost); f.ready(*lost); sleep(3); f.start('j'); f.ready('j'); sleep(8)
r = f.fetch('m0', 'a'); got = r.stdout if r.ok else {1: 'EMPTY'}.get(r.returncode, 'unsure')
end(int(got not in ('3, saved', 'unsure')), f'`3, saved` was the last publish and save, and 8 s after j returned a sure fetch gives {got!r}; copies on j: {f.metric("j", "copies_kept")}')
EOF
