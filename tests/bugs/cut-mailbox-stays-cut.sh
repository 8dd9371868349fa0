#!/bin/bash
# Expected: a worker whose mailbox was cut short while it was closed can open again, or its agent's log says why not. CONTROL=1 cuts nothing.
. "$(dirname "$(realpath "$0")")/common.sh"
PYTHONDONTWRITEBYTECODE=1 PREFIX=$PREFIX HERE=$HERE R=$R PYTHONPATH=$HERE python3 -u - <<'EOF'
from operator_lab import *
f = Lab(3, 2); f.start(*f.names); f.ready(*f.names); f.save('m0', 'w0'); sp.Popen(f.command('m1', 'receive', '--as', 'w1'), stdout=sp.DEVNULL); sleep(1)
logged = os.path.getsize('m0.log'); mailbox = f'{R}/m0/m0/worker-0.mailbox'
if not CONTROL: os.truncate(mailbox, os.path.getsize(mailbox) // 2)
def send(): return f.run('m0', 'send', '--from', 'w0', '--to', 'w1', '--timeout', '3s', 'text')
if until(lambda: send().ok, 10): end(0, 'w0 opens and sends')
lines = open('m0.log').read()[logged:]
end(int('mailbox' not in lines), f'the agent has logged {lines!r}, and after 10 s w0 still gets: {send().said.splitlines()[0]}')
EOF
