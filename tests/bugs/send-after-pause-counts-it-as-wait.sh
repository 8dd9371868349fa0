#!/bin/bash
# Expected: `waited` is the time since the send. m1's agent is stopped, and a hypervisor pauses that machine for 3 s, with its clocks. (Here: a
# preloaded library holds them back.) w1 sends after that, and the agent starts. CONTROL=1 lets the clocks run on.
# Not in CI: pause-and-long-cut-hand-over-expired.sh has its cause.
. "$(dirname "$(realpath "$0")")/common.sh"
guests; export GUEST
PYTHONDONTWRITEBYTECODE=1 PREFIX=$PREFIX HERE=$HERE R=$R PYTHONPATH=$HERE python3 -u - <<'EOF'
from operator_lab import *
guest = os.environ['GUEST'].split(); f = Lab(3, 2); f.nets['m1'][1].extend(guest); f.start(*f.names); f.ready(*f.names)
send = f"import hearsay, time; w = hearsay.Worker('{f.file('m1')}', 'w1'); print(flush=True); input(); w.send(0, b'text'); print(flush=True); time.sleep(60)"
w1 = sp.Popen([*guest, sys.executable, '-c', send], env=dict(os.environ, PYTHONPATH=PREFIX + '/python'), stdin=sp.PIPE, stdout=sp.PIPE, text=True); w1.stdout.readline()
w0 = hearsay.Worker(f.file('m0'), 'w0'); sleep(1); f.stop('m1'); sleep(3.05)
if not CONTROL: open('lag', 'r+b').write(b'\3')
began = now(); print(file=w1.stdin, flush=True); w1.stdout.readline(); f.start('m1'); waited = w0.receive(20).waited; true = now() - began
end(int(waited > true + 0.15), f'a message that took {true:.2f} s has waited = {waited:.2f} s')
EOF
