#!/bin/bash
# Expected: a recovery by the manual's steps loses no save, or is refused. In a fleet of two, w0 moves and saves. That fleet is backed up, loses both
# disks, is founded again, and saves w0. m0 is then restored from the old backup. The operator recovers on the machine with the highest entry, and empties a disk whose agent
# asks for that. CONTROL=1 has no move, and gives the later founding the higher entry.
. "$(dirname "$(realpath "$0")")/common.sh"
PYTHONDONTWRITEBYTECODE=1 PREFIX=$PREFIX HERE=$HERE R=$R PYTHONPATH=$HERE python3 -u - <<'EOF'
from operator_lab import *
f = Lab(2, 2); f.found()
def lengthen_record():
    for i in range(10): f.save('m0', f'job{i}', retire=True)
if not CONTROL: lengthen_record()
f.save('m0' if CONTROL else 'm1', 'w0', 'old'); f.power_off(*f.names, sig=signal.SIGTERM); shutil.copytree('m0', 'backup'); f.power_off(*f.names, wipe=True)
f.found()
if CONTROL: lengthen_record()
f.save('m0', 'w0', 'new'); f.power_off('m0'); shutil.rmtree('m0'); os.rename('backup', 'm0'); f.start('m0'); sleep(6)
entries = {m: f.metric(m, 'record_entry') for m in f.names}; need(all(entries.values()), f'the entries are {entries}')
highest = max(entries, key=entries.get); need(highest == ('m1' if CONTROL else 'm0'), f'the entries are {entries}')
recovery = f.run(highest, 'fleet', 'recover', loud=True)
if not recovery.ok: end(0, f'the recovery is refused: {recovery.said}')
sleep(6)
for m in f.names:
    if f.agents[m].poll() == 8: print(m, 'has exited with 8'); f.power_off(m, wipe=True); f.start(m)
got = until(lambda: (r := f.fetch(highest, 'w0')).ok and r)
end(int(bool(got) and got.stdout != 'new'), f'`new` is saved. With the entries {entries}, the recovery exits with 0, and a sure fetch gives {got and got.stdout!r}')
EOF
