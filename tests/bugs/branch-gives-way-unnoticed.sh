#!/bin/bash
# Expected: once a version is saved, no sure fetch gives one from before it. Nine machines are backed up. w0 moves to a machine that is no
# witness, and saves there. That is cut off while the others boot from their backups. They reboot until their record
# is past the lost branch, and w0 moves elsewhere and saves. Then the cut heals. CONTROL=1 empties that machine's disk first.
. "$(dirname "$(realpath "$0")")/common.sh"
PYTHONDONTWRITEBYTECODE=1 PREFIX=$PREFIX HERE=$HERE R=$R PYTHONPATH=$HERE python3 -u - <<'EOF'
from operator_lab import *
f = Lab(9, 1); f.start(*f.names); f.ready(*f.names); f.save('m8', 'w0', 'first'); sleep(3)
members = f.keepers('m8'); away = next(m for m in f.names[5:8] if m not in members)
rest = [m for m in f.names if m != away]
for m in rest: shutil.copytree(m, f'{m}.backup')
for m in away, 'm8', away: f.save(m, 'w0', 'of the lost branch')
sleep(1); f.cut(away); f.power_off(*rest)
for m in rest: shutil.rmtree(m); os.rename(f'{m}.backup', m)
f.start(*rest); f.ready(*rest); sleep(2)
def reboot(): f.power_off(*rest); f.start(*rest); f.ready(*rest); sleep(1)
while f.metric('m0', 'record_entry') <= f.metric(away, 'record_entry'): reboot()
reboot(); f.save('m0', 'w0', 'since', timeout=20)
if CONTROL: f.power_off(away, wipe=True); f.start(away)
f.heal(away); sleep(15); print(f'{away} has exited with {f.agents[away].poll()}')
got = {r.stdout for m in rest for r in [f.fetch(m, 'w0')] if r.ok}
end(int(bool(got - {'since'})), f'`since` is saved, and sure fetches give {sorted(got)}')
EOF
