#!/bin/bash
# Expected: a new worker has no saved state, and never another's (S1, B1). Needs OLD_PREFIX (0.4.0).
# The upgrade begins with a file that lacks 0.4.0's last worker, whose copies are kept. An unrelated one is then added while no agent runs. CONTROL=1 upgrades with the whole file.
. "$(dirname "$(realpath "$0")")/common.sh"
PYTHONDONTWRITEBYTECODE=1 PREFIX=$PREFIX R=$R PYTHONPATH=$HERE python3 -u - <<'EOF'
from operator_lab import *
need(os.environ.get('OLD_PREFIX'), 'OLD_PREFIX is not set')
f = Lab(3, 1, program=OLD); f.start(*f.names); sleep(1.5); older = f.text('m0'); f.must('m0', 'fleet', 'add', 'worker', 'billing', '--on', 'm1')
for m in f.names: f.give(m, f.text('m0'))
sleep(1.5); f.must('m1', 'publish', '--as', 'billing', "billing's state"); f.power_off(*f.names, sig=15); f.H = NEW
for m in [] if CONTROL else f.names: f.give(m, older)
f.start(*f.names); f.ready(*f.names); sleep(3); f.power_off(*f.names, sig=15)
if not f.run('m0', 'fleet', 'add', 'worker', 'mailer', '--on', 'm2').ok: end(0, 'the edit is refused')
for m in f.names: f.give(m, f.text('m0'))
f.start(*f.names); f.ready(*f.names); sleep(3); got = f.fetch('m2', 'mailer')
end(int(got.ok), f'fetch of the new worker exits with {got.returncode}: {got.said}')
EOF
