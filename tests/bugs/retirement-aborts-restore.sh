#!/bin/bash
# Expected: if a joined worker of a backup has retired, "the rest is restored" (CHANGELOG.md, "Upgrading from the preview").
# After the loss of every disk, m0 has been restored, and its job runs again. It finishes while m1 reads the backup from a slow pipe.
# CONTROL=1 has it finish just before that `restore` begins.
. "$(dirname "$(realpath "$0")")/common.sh"
PYTHONDONTWRITEBYTECODE=1 PREFIX=$PREFIX R=$R PYTHONPATH=$HERE python3 -u - <<'EOF'
from operator_lab import *
f = Lab(3, 2); f.start(*f.names); f.ready(*f.names); f.save('m1', 'w1', 'precious'); f.save('m0', 'job', 'half done')
saved, shown = f.must('m0', 'snapshot', '--json').stdout, f.must('m0', 'fleet', 'show').stdout; f.power_off(*f.names, wipe=True)
for m in f.names: f.give(m, shown)
f.start(*f.names); f.ready(*f.names); f.must('m0', 'restore', '-', input=saved)
if CONTROL: f.save('m0', 'job', retire=True)
p = sp.Popen(f.command('m1', 'restore', '-'), stdin=sp.PIPE, stdout=sp.PIPE, stderr=sp.STDOUT, text=True); sleep(1)
if not CONTROL: f.save('m0', 'job', retire=True)
sleep(.5); said = p.communicate(saved)[0]; got = f.fetch('m1', 'w1')
end(int(got.stdout != 'precious'), f'restore exits with {p.returncode}: {" ".join(said.split())}; fetch w1: {got.said}')
EOF
