#!/bin/bash
# Expected (W8, R1): the steps of the manual restore a fleet that lost every disk, and two of three witnesses for good. The others have not booted.
# CONTROL=1: they have. V=r restarts their agents after the edit, V=b edits before they start, and V=c tries `fleet recover`.
. "$(dirname "$(realpath "$0")")/common.sh"
PYTHONDONTWRITEBYTECODE=1 PREFIX=$PREFIX R=$R PYTHONPATH=$HERE python3 -u - <<'EOF'
from operator_lab import *
V = os.environ.get('V', ''); f = Lab(5, 1); f.start(*f.names); f.ready(*f.names); live = f.names[2:]
f.save('m2', 'w0', 'saved'); sleep(1); shown = f.must('m0', 'fleet', 'show').stdout; snap = f.must('m0', 'snapshot', '--json').stdout
f.power_off('m0', 'm1'); (f.power_off if CONTROL else f.stop)(*live)
for m in live: shutil.rmtree(f'{m}/fleet.state'); f.give(m, shown)
if 'b' not in V: f.start(*live); sleep(2)
for m in ('m0', 'm1'): f.must('m4', 'fleet', 'retire', 'machine', m); f.must('m4', 'fleet', 'write-off', m)
for m in live: f.give(m, f.text('m4'))
if 'r' in V: sleep(2); f.stop(*live)
if 'r' in V or 'b' in V: f.start(*live)
if 'c' in V: sleep(4); print(f.run('m2', 'fleet', 'recover').said)
until(lambda: f.metric('m2', 'record_life_admitted'), 25); r = f.run('m2', 'restore', '-', input=snap)
print(*open('m4.log').readlines()[-6:], f.run('m4', 'status').said, sep='')
end(int(not r.ok), f'Entry {f.metric("m2", "record_entry")} after the write-offs were on every machine. restore exited with {r.returncode}: {r.said[-100:]}')
EOF
