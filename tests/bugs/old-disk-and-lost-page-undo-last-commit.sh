#!/bin/bash
# Expected: a read that reaches its end is no older than the last saved commit. Three machines save two commits, and m2 is backed up between
# them. All lose power, m0 and m1 lose the second commit's page, and m2 is restored. CONTROL=1 leaves m2 its disk.
. "$(dirname "$(realpath "$0")")/common.sh"
PYTHONDONTWRITEBYTECODE=1 PREFIX=$PREFIX HERE=$HERE R=$R PYTHONPATH=$HERE python3 -u - <<'EOF'
from operator_lab import *
import glob
f = Lab(3, 1); f.start(*f.names); f.ready(*f.names); w = hearsay.Worker(f.file('m0'), 'w0'); log = w.open_log(20)
def save(record): log.append(record, 10); w.wait_for_copies(log.commit(), 20); sleep(1)
save(b'first record'); shutil.copytree('m2', 'backup'); save(b'second record'); f.power_off(*f.names)
for m in 'm0', 'm1':
    files = [one for one in glob.glob(f'{m}/fleet.state/{m}/logs-*/*') if b'second record' in open(one, 'rb').read()]; need(files, f'{m} has the page')
    for one in files:
        with open(one, 'r+b') as file: at = file.read().index(b'second record'); file.seek(at // 4096 * 4096); file.write(bytes(4096))
if not CONTROL: shutil.rmtree('m2'); os.rename('backup', 'm2')
f.start(*f.names); f.ready(*f.names); sleep(5); got = until(lambda: (r := f.run('m0', 'log', 'read', 'w0')).ok and r)
end(int(bool(got) and 'second record' not in got.stdout), f'two commits are saved, and a read that ends well gives {got and got.stdout!r}')
EOF
