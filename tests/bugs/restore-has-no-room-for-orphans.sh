#!/bin/bash
# Expected: after the loss of every disk a restore works (W8), also for workers whose machine has left (W7).
# Six machines with 16 saving workers each have joined and left again, as under an autoscaler. All settings are the defaults.
# CONTROL=1 has 4 workers on each.
. "$(dirname "$(realpath "$0")")/common.sh"
PYTHONDONTWRITEBYTECODE=1 PREFIX=$PREFIX R=$R PYTHONPATH=$HERE python3 -u - <<'EOF'
from operator_lab import *
f = Lab(3, 3); f.start(*f.names); f.ready(*f.names); names = []
for j in range(6):
    f.join(f'j{j}', 'm0'); f.ready(f'j{j}')
    for i in range(4 if CONTROL else 16): names.append(f'x{j}-{i}'); f.save(f'j{j}', names[-1], names[-1])
    f.must(f'j{j}', 'leave')
def states(): return {l['worker'] for l in map(json.loads, f.must('m0', 'snapshot', '--json').stdout.splitlines()) if bytes.fromhex(l['hex']).decode() == l['worker']}
need(states() == set(names), 'the fleet of three does not have every state')
open('saved.jsonl', 'w').write(f.must('m0', 'snapshot', '--json').stdout); shown = f.must('m0', 'fleet', 'show').stdout
f.power_off(*f.names, wipe=True)
for m in f.names: f.give(m, shown)
f.start(*f.names); f.ready(*f.names)
runs = [f.run(m, 'restore', 'saved.jsonl') for m in f.names * 2]; print('\n'.join(runs[-1].said.splitlines()[-2:]))
lacking = set(names) - states()
try: f.save('m0', 'fresh'); fresh = 'can join'
except hearsay.BadConfig as e: fresh = f'is refused ({e})'
end(int(bool(lacking)), f'restore, twice on each host, exited with {[r.returncode for r in runs]}; {len(lacking)} of {len(names)} states are not restored; a new worker {fresh}')
EOF
