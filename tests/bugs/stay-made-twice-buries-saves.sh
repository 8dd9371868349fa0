#!/bin/bash
# Expected: once a version is saved, no sure fetch gives one from before it. Nine machines are backed up. w0 then moves to a machine that is no
# witness, and saves there. That machine stays away while the others boot from their backups. w0 resumes at its old home and saves, and the machine returns.
#   V=again    (default) It boots with its own disk, after the operator has moved w0 to it again.
#   V=lagging  The same, but its file `record` is the backup's.
#   V=recover  It boots with its own disk, and the operator runs the `fleet recover` that the log advises.
#   V=later    Its file `record` is the backup's, and it boots after the fleet has lost three witnesses' disks and been recovered.
#   V=cut      It was only cut off, and never boots. Nothing is moved again or recovered.
# CONTROL=1 empties its disk before it returns.
# Not in CI: branch-gives-way-unnoticed.sh has its cause.
. "$(dirname "$(realpath "$0")")/common.sh"
PYTHONDONTWRITEBYTECODE=1 PREFIX=$PREFIX R=$R PYTHONPATH=$HERE python3 -u - <<'EOF'
from operator_lab import *
V = os.environ.get('V', 'again')
f = Lab(9, 1); f.start(*f.names); f.ready(*f.names); home = 'm8'
f.save(home, 'w0', 'first'); sleep(3)
members = {m for m in f.names if f.metric(m, 'copies_kept')}; need(len(members) == 3, f'the set is {members}')
away = next((m for m in f.names[5:8] if m not in members), None); need(away, f'the set is {members}')
rest = [m for m in f.names if m != away]
for m in f.names: shutil.copytree(m, f'{m}.backup')
f.save(away, 'w0', 'of the lost stay'); sleep(1)
f.cut(away) if V == 'cut' else f.power_off(away)
f.power_off(*rest)
for m in rest: shutil.rmtree(m); os.rename(f'{m}.backup', m)
f.start(*rest); f.ready(*rest); sleep(2)

def come_back():
    if V in ('lagging', 'later'): shutil.copy(f'{away}.backup/fleet.state/{away}/record', f'{away}/fleet.state/{away}/record')
    if CONTROL: f.power_off(away, wipe=True)
    if V == 'cut': f.heal(away)
    if away not in f.agents: f.start(away)
    sleep(10)
def fetch_all(): return {m: r.stdout if r.ok else f'unsure ({r.returncode})' for m in rest for r in [f.fetch(m, 'w0')]}

with hearsay.Worker(f.file(home), 'w0', timeout=20) as w:
    print('w0 resumes from', w.resume(20).bytes); w.wait_for_copies(w.publish(b'since'), 20)
need(set(fetch_all().values()) == {'since'}, 'the new save')
if V in ('again', 'lagging'): f.must('m0', 'fleet', 'move', 'worker', 'w0', '--to', away); sleep(2)
if V == 'later':
    f.power_off('m0', 'm1', 'm2', wipe=True); f.must('m3', 'fleet', 'recover'); f.start('m0', 'm1', 'm2'); f.ready(*rest)
come_back()
if V == 'recover' and not CONTROL: print(f.must('m0', 'fleet', 'recover').said); sleep(10)
if f.agents[away].poll() == 8:  # It asks which history to keep, and the operator keeps the present one.
    print(f'{away} has exited with 8, and fetches give', set(fetch_all().values())); f.power_off(away, wipe=True); f.start(away); sleep(10)
got = fetch_all(); wrong = [m for m in got if got[m] != 'since' and not got[m].startswith('unsure')]
end(int(set(got.values()) != {'since'}), f'V={V}: `since` is saved, and {len(wrong)} of 8 machines give an older version as sure: {sorted(set(got.values()))}')
EOF
