#!/bin/bash
# Expected: damage that has been found is repaired. A page in the middle of m0's copy of a log of 60 MiB is damaged, and a read there finds it,
# while the other agents are stopped. m0's agent restarts, and the others start. CONTROL=1 leaves out that restart.
. "$(dirname "$(realpath "$0")")/common.sh"
PYTHONDONTWRITEBYTECODE=1 PREFIX=$PREFIX HERE=$HERE R=$R PYTHONPATH=$HERE python3 -u - <<'EOF'
from operator_lab import *
import glob
f = Lab(3, 1); f.start(*f.names); f.ready(*f.names); w = hearsay.Worker(f.file('m0'), 'w0'); log = w.open_log(20)
for i in range(960): log.append(b'marked record' * (i == 700) + bytes(64 << 10), 20)
w.wait_for_copies(log.commit(), 40); stream = w.read_log(0, 10); f.stop('m1', 'm2')
file = next(one for one in glob.glob('m0/fleet.state/m0/logs-*/*') if b'marked record' in open(one, 'rb').read())
with open(file, 'r+b') as one: at = one.read().index(b'marked record'); one.seek(at); one.write(b'broken')
try: need(not sum(map(len, stream)), 'the read finds the damage')
except (hearsay.TimedOut, hearsay.Io): pass
need('damaged' in open('m0.log').read(), 'the agent knows of the damage')
if not CONTROL: f.stop('m0'); f.start('m0')
f.start('m1', 'm2'); mended = until(lambda: b'marked record' in open(file, 'rb').read() or sleep(1), 20)
end(int(not mended), f'the page is {"" if mended else "not "}repaired within 20 s')
EOF
