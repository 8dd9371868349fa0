#!/bin/bash
# Expected: `fleet show` prints the running fleet, and the fleet can be founded again from it (L14, W8). It is run on a joined machine by its
# run folder, as docs/running.md does there. The fleet has 40 workers a machine, and an agent_memory for them. CONTROL=1 gives it the joined file.
. "$(dirname "$(realpath "$0")")/common.sh"
PYTHONDONTWRITEBYTECODE=1 PREFIX=$PREFIX R=$R PYTHONPATH=$HERE python3 -u - <<'EOF'
from operator_lab import *
f = Lab(3, 120, '--agent-memory', '512MiB', '--delivery-timeout', '2min'); f.start(*f.names); f.ready(*f.names); f.join('j', 'm0'); f.ready('j')
r = sp.run([NEW, 'fleet', 'show', '-f', f.file('j') if CONTROL else f'{R}/j'], capture_output=True, text=True)
if r.returncode or r.stderr: end(0, 'it said: ' + r.stderr.strip())
open('saved.toml', 'w').write(r.stdout); settings = tomllib.loads(r.stdout)['settings']
check = sp.run([NEW, 'fleet', 'check', '-f', 'saved.toml'], capture_output=True, text=True)
end(int(settings != tomllib.loads(f.text('m0'))['settings']), f'fleet show exited with 0 and no warning, with settings {settings}; fleet check on that exits with {check.returncode} {check.stderr.strip()}')
EOF
