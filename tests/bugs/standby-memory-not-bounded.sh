#!/bin/bash
# Expected: a standby changes nothing until it takes over. This stages the fleet file, and not the memory. A machine that has joined gets a
# standby with a higher memory bound, which is killed again. CONTROL=1 gives it the agent's options.
. "$(dirname "$(realpath "$0")")/common.sh"
PYTHONDONTWRITEBYTECODE=1 PREFIX=$PREFIX HERE=$HERE R=$R PYTHONPATH=$HERE python3 -u - <<'EOF'
from operator_lab import *
f = Lab(3, 1); f.start(*f.names); f.ready(*f.names); f.join('a', 'm0'); f.ready('a'); sleep(1); before = f.text('a')
standby = sp.Popen([*f.net('a')[1], f.H, 'agent', '-m', 'a', '--stand-by', *f.joined['a'], *([] if CONTROL else ['--agent-memory', '512MiB'])], cwd='a', stdout=sp.PIPE, text=True)
need('standing by' in standby.stdout.readline(), 'the standby is ready'); standby.kill(); sleep(1)
changed = sorted(set(f.text('a').splitlines()) - set(before.splitlines()))
end(int(bool(changed)), f"the running agent's file has these new lines: {changed}")
EOF
