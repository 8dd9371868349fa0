#!/bin/bash
# Expected: a retired worker sends nothing. m4 is off while it is retired with its worker, and written off. It boots with its old file, and w4
# sends. CONTROL=1 leaves it off.
. "$(dirname "$(realpath "$0")")/common.sh"
PYTHONDONTWRITEBYTECODE=1 PREFIX=$PREFIX HERE=$HERE R=$R PYTHONPATH=$HERE python3 -u - <<'EOF'
from operator_lab import *
f = Lab(5, 5); f.start(*f.names); f.ready(*f.names); f.save('m4', 'w4'); w0 = hearsay.Worker(f.file('m0'), 'w0'); f.stop('m4')
f.must('m0', 'fleet', 'retire', 'machine', 'm4', '--with-workers'); f.must('m0', 'fleet', 'write-off', 'm4')
need(until(lambda: all(one.name != 'w4' for one in w0.members())), 'w4 is retired'); sleep(2)
send = sp.Popen(f.command('m4', 'send', '--from', 'w4', '--to', 'w0', '--timeout', '5s', 'text'), stdout=sp.DEVNULL, stderr=sp.DEVNULL)
if not CONTROL: f.start('m4')
try: w0.receive(10)
except hearsay.TimedOut: end(0, f'nothing arrives, and the sender exits with {send.wait()}')
end(1, 'a message of the retired worker arrives')
EOF
