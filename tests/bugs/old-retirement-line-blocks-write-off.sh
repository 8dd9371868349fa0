#!/bin/bash
# Expected: retire and write-off, made while this host's agent is stopped, take effect (R1). CONTROL=1: the retired joiner's id is not reused.
. "$(dirname "$(realpath "$0")")/common.sh"
PYTHONDONTWRITEBYTECODE=1 PREFIX=$PREFIX R=$R PYTHONPATH=$HERE python3 -u - <<'EOF'
from operator_lab import *
f = Lab(5, 1); f.start(*f.names); f.ready(*f.names); HOW = os.environ.get('HOW', 'stopped')
f.save('m1', 'job', 'x'); f.save('m2', 'db', 'precious'); sleep(1); f.must('m0', 'fleet', 'retire', 'worker', 'job'); sleep(19)
if not CONTROL: f.save('m1', 'other')
sleep(2); f.power_off('m4', wipe=True); rest = f.names[:4]
if HOW == 'boot': f.power_off(*rest); f.start(*rest); sleep(4)
else: f.stop('m0')
f.run('m0', 'fleet', 'retire', 'machine', 'm4', loud=True); f.run('m0', 'fleet', 'write-off', 'm4', loud=True)
if HOW != 'boot': f.start('m0')
done = until(lambda: 'written_off' in f.run('m1', 'fleet', 'show').stdout, 10); sleep(3); os.system('grep "are refused\|is refused" m0.log')
end(int(not done), f"m4 is {'' if done else 'not '}written off; fetch db: {f.fetch('m0', 'db').said[:200]}")
EOF
