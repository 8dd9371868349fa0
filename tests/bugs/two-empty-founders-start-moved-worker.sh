#!/bin/bash
# Expected: each start of a worker is above its earlier ones. Three machines have grown to six by joining, and w0 has moved to a joiner.
# Two of the three boot behind a cut, with empty disks. CONTROL=1 leaves them their disks.
. "$(dirname "$(realpath "$0")")/common.sh"
PYTHONDONTWRITEBYTECODE=1 PREFIX=$PREFIX R=$R PYTHONPATH=$HERE python3 -u - <<'EOF'
from operator_lab import *
f = Lab(3, 1); f.start(*f.names); f.ready(*f.names)
for j in 'abc': f.join(j, 'm2'); f.ready(j)
f.save('m0', 'w0', 'first'); moved = f.open('a', 'w0'); last = moved.publish(b'moved'); moved.wait_for_copies(last, 15); sleep(2)
f.power_off('m0', 'm1', wipe=not CONTROL); f.cut('m0', 'm1'); f.start('m0', 'm1')
try: again = hearsay.Worker(f.file('m0'), 'w0', timeout=10)
except hearsay.Error as error: end(0, f'w0 does not open on m0: {error}')
stamp = again.publish(b'twice')
try: again.wait_for_copies(stamp, 5); saved = True
except hearsay.TimedOut: saved = False
end(int(stamp < last), f'w0 runs on m0 too, as {stamp} after {last}; saved there: {saved}; a fetch there exits with {f.fetch("m1", "w0").returncode}')
EOF
