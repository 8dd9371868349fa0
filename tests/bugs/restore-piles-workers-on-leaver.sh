#!/bin/bash
. "$(dirname "$(realpath "$0")")/common.sh"
PYTHONDONTWRITEBYTECODE=1 PREFIX=$PREFIX R=$R PYTHONPATH=$HERE python3 -u - <<'EOF'
from operator_lab import *
# Expected: a machine that has left can join again with the same command (joining.md), also after a restore.
# Machine `a` leaves with one worker. Twelve workers then join m0 to m2, four each. Every disk is lost, the fleet is founded again from a
# `fleet show` from before they joined, and the backup is restored on each host. Then `a` starts. CONTROL=1 restores only after `a` is back.
f = Lab(3, 0, '--agent-memory', '96MiB'); f.start(*f.names); f.ready(*f.names)
f.join('a', 'm0'); f.ready('a'); f.save('a', 'a0', 'x'); f.must('a', 'leave'); f.stop('a')
shown = f.must('m0', 'fleet', 'show').stdout
for m in f.names:
    for i in range(4): f.save(m, f'{m}j{i}', 'v')
open('saved', 'w').write(f.must('m0', 'snapshot', '--json').stdout); f.power_off(*f.names, 'a', wipe=True)
for m in f.names: f.give(m, shown)
f.start(*f.names); f.ready(*f.names)
if CONTROL: f.start('a'); f.ready('a')
codes = [f.run(m, 'restore', 'saved').returncode for m in f.names]
if not CONTROL: f.start('a')
until(lambda: f.agents['a'].poll() is not None or f.metric('a', 'record_life_admitted')); sleep(2)
shown, code = f.must('m0', 'fleet', 'show').stdout, f.agents['a'].poll(); count = shown.count('machine = "a"')
print(*re.findall(r'(?m)^a = .*', shown))
try: f.save('m1', 'm1j0', timeout=5); print('m1j0 opens on m1')
except hearsay.Error as error: print('m1j0 on m1:', repr(error))
end(int(code is not None), f'restore exited with {codes}; a has {count} workers, and its agent ' +
    ('runs' if code is None else f'exits with {code}: ' + open('a.log').read().splitlines()[-1]))
EOF
