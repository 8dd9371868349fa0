#!/bin/bash
# Expected: after CHANGELOG.md's steps from the preview (in $PREV_PREFIX), the fleet serves. It is one listed machine and one that joined.
# CONTROL=1 starts the preview again.
. "$(dirname "$(realpath "$0")")/common.sh"
PYTHONDONTWRITEBYTECODE=1 PREFIX=$PREFIX R=$R PYTHONPATH=$HERE python3 -u - <<'EOF'
from operator_lab import *
if not os.environ.get('PREV_PREFIX'): end(77, 'PREV_PREFIX is not set')
f = Lab(1, 1, program=os.environ['PREV_PREFIX'] + '/bin/hearsay'); f.start('m0'); f.ready('m0'); f.join('j0', 'm0'); f.ready('j0'); sleep(2)
f.must('m0', 'publish', '--as', 'w0', 'before'); f.power_off('m0', 'j0', sig=signal.SIGTERM)
if not CONTROL: f.H = NEW
f.start('m0', 'j0'); sure = until(lambda: f.fetch('m0', 'w0').ok, 25); r = f.fetch('m0', 'w0')
end(int(not sure), f'with both agents running, fetch exits with {r.returncode}: {r.said.splitlines()[-1]}')
EOF
