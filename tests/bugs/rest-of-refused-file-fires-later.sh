#!/bin/bash
# Expected: a refused file changes nothing (R4), and an edit does only what it says. `retire machine m3 --with-workers` is made on a stale copy, and refused whole, since `job` has moved.
# m3 and `db` run on. Then `job` ends by itself and the agent restarts. CONTROL=1: the refused file is replaced by `fleet show` first.
. "$(dirname "$(realpath "$0")")/common.sh"
PYTHONDONTWRITEBYTECODE=1 HERE=$HERE PREFIX=$PREFIX R=$R PYTHONPATH=$HERE python3 -u - <<'EOF'
from operator_lab import *
f = Lab(4, 1); f.start(*f.names); f.ready(*f.names); f.save('m3', 'job', 'old'); f.save('m3', 'db', 'old'); sleep(.5); f.give('desk', f.must('m0', 'fleet', 'show').stdout)
f.save('m2', 'job', 'moved'); f.must('desk', 'fleet', 'retire', 'machine', 'm3', '--with-workers'); f.give('m0', f.text('desk')); need(until(lambda: 'is refused' in open('m0.log').read(), 5), 'not refused')
os.system('grep refused m0.log'); f.save('m3', 'db', 'precious'); sleep(2); need(f.fetch('m0', 'db').stdout == 'precious', 'not saved')
if CONTROL: f.give('m0', f.must('m0', 'fleet', 'show').stdout)
f.save('m2', 'job', retire=True); sleep(1); f.stop('m0'); f.start('m0'); f.ready('m0')
sleep(3); got = f.fetch('m0', 'db'); gone = 'retired' in re.search(r'(?m)^m3 = .*', f.must('m0', 'fleet', 'show').stdout)[0]
end(int(got.stdout != 'precious' or gone), f"fetch db exits with {got.returncode}: {got.said}; m3 is {'retired' if gone else 'in service'}")
EOF
