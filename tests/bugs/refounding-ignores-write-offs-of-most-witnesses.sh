#!/bin/bash
# Expected: after the loss of every disk, a restore works once the machines are started from `fleet show`'s file and those that are gone are written off (W8),
# and an edit need reach only one machine (R1). Three of five witnesses are gone, of seven machines. CONTROL=1 copies the edited file to every machine. GONE=2: two are.
. "$(dirname "$(realpath "$0")")/common.sh"
PYTHONDONTWRITEBYTECODE=1 PREFIX=$PREFIX R=$R PYTHONPATH=$HERE python3 -u - <<'EOF'
from operator_lab import *
f = Lab(7, 1); f.start(*f.names); f.ready(*f.names); f.save('m0', 'w0', 'precious')
open('saved.jsonl', 'w').write(f.must('m0', 'snapshot', '--json').stdout); shown = f.must('m0', 'fleet', 'show').stdout
f.power_off(*f.names, wipe=True); gone = ['m2', 'm3', 'm4'][:int(os.environ.get('GONE', 3))]; live = [m for m in f.names if m not in gone]
for m in live: f.give(m, shown)
f.start(*live); sleep(2)
for m in gone: f.must('m0', 'fleet', 'retire', 'machine', m); said = f.must('m0', 'fleet', 'write-off', m).said.splitlines()[-1]
for m in live if CONTROL else []: f.give(m, f.text('m0'))
until(lambda: f.metric('m0', 'record_life_admitted'), 25); r = f.run('m0', 'restore', 'saved.jsonl', '--timeout', '3s', loud=True); f.run('m1', 'status', '--safe-to-stop', loud=True)
if not r.ok: f.run('m0', 'fleet', 'recover', loud=True)
end(int(not r.ok), f'the last write-off said "{said}"; restore exits with {r.returncode}')
EOF
