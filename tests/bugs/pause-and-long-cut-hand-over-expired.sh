#!/bin/bash
# Expected: `receive` returns no message after it has expired. One with 5 s to live waits on m1, which a hypervisor pauses for 6 s, with its clocks.
# (Here: SIGSTOP, and a preloaded library that holds the clocks back.) It wakes behind a cut, and 2 s later w1 reads. CONTROL=1 lets the clocks run on.
. "$(dirname "$(realpath "$0")")/common.sh"
guests; export GUEST
PYTHONDONTWRITEBYTECODE=1 PREFIX=$PREFIX HERE=$HERE R=$R PYTHONPATH=$HERE python3 -u - <<'EOF'
from operator_lab import *
guest = os.environ['GUEST'].split(); f = Lab(3, 2); f.nets['m1'][1].extend(guest); f.start(*f.names); f.ready(*f.names)
read = f"""import hearsay; w = hearsay.Worker('{f.file('m1')}', 'w1'); print(flush=True); input()
try: print('it was handed over, with may_have_expired =', w.receive(2).may_have_expired)
except hearsay.TimedOut: print('nothing was handed over')"""
w1 = sp.Popen([*guest, sys.executable, '-c', read], env=dict(os.environ, PYTHONPATH=PREFIX + '/python'), stdin=sp.PIPE, stdout=sp.PIPE, text=True); w1.stdout.readline()
w0, seen = hearsay.Worker(f.file('m0'), 'w0'), hearsay.Observer(f.file('m1'), 'm1'); w0.send(1, b'short-lived', expires=5)
need(until(lambda: any(one.unread for one in seen.status().queues), 5), 'the message is queued'); f.cut('m1')
for one in f.agents['m1'], w1: one.send_signal(signal.SIGSTOP)
sleep(6.05)
if not CONTROL: open('lag', 'r+b').write(b'\6')
for one in f.agents['m1'], w1: one.send_signal(signal.SIGCONT)
sleep(2); said = w1.communicate('\n')[0].strip(); need(said, 'the reader answers')
end(int(said.startswith('it was')), f'8 s after it was sent, {said}')
EOF
