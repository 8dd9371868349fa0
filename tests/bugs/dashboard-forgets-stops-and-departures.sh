#!/bin/bash
# Expected: the dashboard tells a clean stop from a loss. m2's agent stops cleanly, and a dashboard starts after that. CONTROL=1 starts it before.
. "$(dirname "$(realpath "$0")")/common.sh"
PYTHONDONTWRITEBYTECODE=1 PREFIX=$PREFIX HERE=$HERE R=$R PYTHONPATH=$HERE python3 -u - <<'EOF'
from operator_lab import *
import urllib.request
f = Lab(3, 3); f.start(*f.names); f.ready(*f.names)
def fleet():
    try: return json.load(urllib.request.urlopen('http://127.0.0.1:8400/api/fleet'))
    except OSError: return None
def serve(): sp.Popen([f.H, 'dashboard', '-f', f.file('m0'), '-m', 'm0', '--listen', '127.0.0.1:8400'], stdout=sp.DEVNULL); need(until(fleet), 'the dashboard serves')
if CONTROL: serve(); sleep(1)
f.stop('m2'); sleep(3)
if not CONTROL: serve()
need(until(lambda: fleet()['unheard_machines']), 'm2 is unheard'); stopped = until(lambda: fleet()['stopping'], 3)
end(int(not stopped), f'the machines that it knows to have stopped: {stopped}')
EOF
