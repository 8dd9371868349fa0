#!/bin/bash
# Expected: `fleet finalize` refuses while a machine has the old release, or its standby says that it cannot start. A fleet is founded by
# 0b717b7d, whose install is in OLD_PREFIX, and every agent is upgraded. m0 has a standby of that release. Somebody finalizes, and m0's agent
# stops. CONTROL=1 does not finalize.
# Not in CI: it needs the last release.
. "$(dirname "$(realpath "$0")")/common.sh"
PYTHONDONTWRITEBYTECODE=1 PREFIX=$PREFIX HERE=$HERE R=$R PYTHONPATH=$HERE python3 -u - <<'EOF'
from operator_lab import *
if not os.path.exists(OLD): end(77, 'OLD_PREFIX is not set')
f = Lab(3, 3, program=OLD); f.start(*f.names); f.ready(*f.names); f.H = NEW
def settle(m): need(until(lambda: f.run(m, 'status', '--safe-to-stop').ok, 40), f'{m} is safe to stop')
settle('m0')
for m in f.names: f.stop(m); f.start(m); settle(m)
standby = sp.Popen([*f.net('m0')[1], OLD, 'agent', '-m', 'm0', '--stand-by'], cwd='m0', stdout=sp.PIPE, stderr=open('standby.log', 'w'), text=True)
need('standing by' in standby.stdout.readline(), 'the standby is ready')
if not CONTROL and not f.run('m1', 'fleet', 'finalize').ok: end(0, 'finalize is refused')
sleep(2)
if standby.poll() is not None: end(0, 'the standby gave up while the agent still ran')
f.stop('m0'); sleep(3)
end(int(standby.poll() is not None), f"the standby's exit code is {standby.poll()}: {open('standby.log').read().splitlines()[-1]}")
EOF
