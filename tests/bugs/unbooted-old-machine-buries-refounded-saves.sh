#!/bin/bash
# Expected: a sure fetch gives the last saved version or a later one (promise 8), also once an old machine has returned to a fleet that was founded again.
# As old-disk-buries-refounded-fleets-saves, but only the agent of m5 was stopped (HOW=cut: m5 was cut off): it has not booted. CONTROL=1: it has.
. "$(dirname "$(realpath "$0")")/common.sh"
PYTHONDONTWRITEBYTECODE=1 PREFIX=$PREFIX R=$R PYTHONPATH=$HERE python3 -u - <<'EOF'
from operator_lab import *
CUT = os.environ.get('HOW') == 'cut' and not CONTROL
f = Lab(6, 1); f.start(*f.names); f.ready(*f.names); rest = f.names[:5]
f.save('m1', 'a', 'backed up'); sleep(.5)
open('saved.jsonl', 'w').write(f.must('m0', 'snapshot', '--json').stdout); shown = f.must('m0', 'fleet', 'show').stdout
f.save('m5', 'a', 'before the loss'); sleep(1); (f.power_off if CONTROL else f.cut if CUT else f.stop)('m5'); f.power_off(*rest, wipe=True)
for m in rest: f.give(m, shown)
f.start(*rest); f.ready(*rest)
f.must('m1', 'restore', 'saved.jsonl'); f.save('m1', 'a', 'new'); need(f.fetch('m0', 'a').stdout == 'new', 'not saved')
sure = lambda: [r.stdout if r.ok else 'EMPTY' for m in ('m0', 'm1') if (r := f.fetch(m, 'a')).returncode in (0, 1)]
(f.heal if CUT else f.start)('m5'); by = until(lambda: next((m for m in rest if 'another history' in open(m + '.log').read()), None), 15); sleep(2); early = sure()
if by: f.run(by, 'fleet', 'recover')
if until(lambda: f.agents['m5'].poll() is not None, 10): os.rename('m5/fleet.state', 'm5/aside'); shutil.rmtree(f'{R}/m5'); f.start('m5'); f.ready('m5')
sleep(3); late = sure(); need(late, 'no sure fetch')
end(int(bool(set(early + late) - {'new'})), f'`new` was the last save. Sure fetches gave {early} once m5 was back, and {late} after the recovery and its start with empty folders')
EOF
