#!/bin/bash
# Expected: a reliable answer makes no age look short. In a fleet of two, w0 crashes and m0 goes off. A hypervisor then pauses m1 for 6 s, with its
# clocks. (Here: SIGSTOP, and a preloaded library that holds the clocks back.) A second later m1 is asked. CONTROL=1 lets the clocks run on.
. "$(dirname "$(realpath "$0")")/common.sh"
guests; export GUEST
PYTHONDONTWRITEBYTECODE=1 PREFIX=$PREFIX HERE=$HERE R=$R PYTHONPATH=$HERE python3 -u - <<'EOF'
from operator_lab import *
guest = os.environ['GUEST'].split(); f = Lab(2, 1); f.nets['m1'][1].extend(guest); f.found()
w0 = hearsay.Worker(f.file('m0'), 'w0'); sleep(1); w0.abandon(); died = now(); sleep(1); f.power_off('m0'); sleep(3)
f.agents['m1'].send_signal(signal.SIGSTOP); sleep(6.05)
if not CONTROL: open('lag', 'r+b').write(b'\6')
f.agents['m1'].send_signal(signal.SIGCONT); sleep(1); least = now() - died
ask = f"import hearsay; s = hearsay.Observer('{f.file('m1')}', 'm1').silent(1); print(int(s.coverage.reliable), s.workers[0].silent_for or 'inf')"
reliable, age = map(float, sp.check_output([*guest, sys.executable, '-c', ask], env=dict(os.environ, PYTHONPATH=PREFIX + '/python')).split())
end(int(reliable and age < least - 0.1), f'w0 crashed {least:.1f} s ago. An answer with reliable = {reliable:.0f} says {age:.1f} s')
EOF
