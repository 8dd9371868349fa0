#!/bin/bash
# Expected: a confirmed version that every disk of its set still has whole is not deleted. The worker has moved once,
# and the three members lose `record` and `incarnations`. CONTROL=1: they lose nothing.
. "$(dirname "$(realpath "$0")")/common.sh"
PYTHONDONTWRITEBYTECODE=1 PREFIX=$PREFIX R=$R PYTHONPATH=$HERE python3 -u - <<'EOF'
from operator_lab import *
f = Lab(9, 1); f.start(*f.names); f.ready(*f.names); sleep(3)
shown = f.must('m0', 'fleet', 'show').stdout; witnesses = [l.split()[0] for l in shown.splitlines() if 'witness = true' in l]
def holders(text): return [m for m in f.names if os.path.exists(p := f'{m}/fleet.state/{m}/copies') and text.encode() in open(p, 'rb').read()]
others = [m for m in f.names if m not in witnesses]
for i in range(40):
    name, text = f'job{i}', f'precious-{i}-latest'; f.save(others[i % len(others)], name); sleep(.3); f.save(others[(i + 1) % len(others)], name, text); sleep(.3)
    if 2 * len(set(members := holders(text)) & set(witnesses)) < len(witnesses) and len(members) == 3: break
else: need(False, 'a set with few witnesses')
sleep(1); f.power_off(*f.names)
for m in [] if CONTROL else members: [os.unlink(f'{m}/fleet.state/{m}/' + x) for x in os.listdir(f'{m}/fleet.state/{m}') if x == 'record' or x.startswith('incarn')]

f.start(*f.names); f.ready(*f.names); sleep(8); r = f.fetch('m0', name)
end(int(r.stdout != text), f'the fetch exits with {r.returncode}: {r.said[:150]!r}; disks that still have the bytes: {holders(text)} of {members}')
EOF
