#!/bin/bash
# Expected: a sure fetch gives the version that was saved last. Among nine machines, w8's home is cut off with the rest of its replica set.
# Another host starts under that name, with a copy of its disk, and w8 publishes there. Then the original saves, and is switched off, and the
# cut heals. CONTROL=1 starts no worker on the clone.
. "$(dirname "$(realpath "$0")")/common.sh"
PYTHONDONTWRITEBYTECODE=1 PREFIX=$PREFIX HERE=$HERE R=$R PYTHONPATH=$HERE python3 -u - <<'EOF'
from operator_lab import *
f = Lab(9, 9); f.start(*f.names); f.ready(*f.names)
original = hearsay.Worker(f.file('m8'), 'w8'); original.wait_for_copies(original.publish(b'first'), 20); sleep(3)
side = f.keepers('m8')
far = next(m for m in f.names if m not in side); f.cut(*side); sleep(5); twin = f.twin('m8', with_disk=True)
need(until(lambda: f.run(twin, 'status', '-m', 'm8').ok), 'the clone starts')
if not CONTROL: clone = hearsay.Worker(f.file(twin), 'w8', timeout=20); clone.publish(b'of the clone'); sleep(2)
try: original.wait_for_copies(original.publish(b'saved last'), 15)
except hearsay.Error as error: end(0, f'the original does not save: {error}')
f.power_off('m8'); f.heal(*(m for m in side if m != 'm8')); sleep(10); got = until(lambda: (r := f.fetch(far, 'w8')).ok and r)
end(int(bool(got) and got.stdout != 'saved last'), f'`saved last` is saved, and a sure fetch gives {got and got.stdout!r}')
EOF
