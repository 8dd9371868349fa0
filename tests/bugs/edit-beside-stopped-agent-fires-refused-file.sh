#!/bin/bash
# Expected: a refused file changes nothing (R4), and an edit does only what it says. HOW=stopped|boot|touch|chmod. CONTROL=1: no edit or touch.
. "$(dirname "$(realpath "$0")")/common.sh"
PYTHONDONTWRITEBYTECODE=1 PREFIX=$PREFIX R=$R PYTHONPATH=$HERE python3 -u - <<'EOF'
from operator_lab import *
f = Lab(4, 1); f.start(*f.names); f.ready(*f.names); f.save('m3', 'db', 'old'); sleep(.5); f.give('desk', f.must('m0', 'fleet', 'show').stdout); HOW = os.environ.get('HOW', 'stopped')
f.must('m2', 'fleet', 'add', 'worker', 'late', '--on', 'm3'); sleep(2); f.must('desk', 'fleet', 'retire', 'machine', 'm3', '--with-workers'); f.give('m0', f.text('desk'))
need(until(lambda: 'still has workers' in open('m0.log').read(), 5), 'not refused'); f.must('m2', 'fleet', 'move', 'worker', 'late', '--to', 'm2'); f.save('m3', 'db', 'precious'); sleep(2)
edit = lambda: CONTROL or f.run('m0', 'fleet', 'mark', 'optional', 'w0', loud=True)
if HOW == 'stopped': f.stop('m0'); edit(); f.start('m0')
if HOW == 'boot': f.power_off(*f.names); f.start('m0'); sleep(2); edit(); f.start('m1', 'm2', 'm3')
if HOW == 'touch' and not CONTROL: os.utime(f.file('m0'))
if HOW == 'chmod' and not CONTROL: os.chmod(f.file('m0'), 0o644)
f.ready('m0'); sleep(5); got = f.fetch('m0', 'db'); need(got.ok or 'retired' in got.said, got.said)
end(int(got.stdout != 'precious'), f'{HOW}: fetch db exits with {got.returncode}: {got.said}')
EOF
