#!/bin/bash
# Rank 3, one ordinary fault (narrow links). Promise 6: "a backlog of ordinary messages holds up no urgent message or request".
#
# Steps: 16 machines with default settings, and 31 workers on m0, which leaves it the least stream memory (2.3 MB, as in most
# dense or large fleets). m2 to m15 are behind links of 2 Mbit/s. Workers of m0 send them ordinary messages of 65,000 and 1,000,000
# bytes. Another worker of m0 makes requests of 20 KB to m1, over a link that is fast and idle. Those take up to 1 s, while
# requests of 100 bytes beside them take 10 ms. Ordinary messages of 20 KB to m1 wait up to 1.8 s.
#
# Cause (read): records of up to `largest_unasked` (64 KiB) take no turn and no part in SlowShare. Session::takes admits one whenever
# the lane keeps less than `room`, so each slow session overshoots by a whole record, and together they take the part of the pool
# that `for_large` keeps back. StreamMemory::offer then gives `room = 0`. `fits` sends the request to the bulk lane, which has no room.
#
# CONTROL=1 leaves the backlog out.
# Not in CI: it needs idle cores.
source "$(dirname "$0")/common.sh"
R=$R/run PYTHONPATH=$HERE python3 -B -u - "$PREFIX" <<'PY'
from limits_kit import *
# w0 to w30 are on m0, w31 and w32 on m1, and w33 to w46 on one machine each.
lab = Lab(sys.argv[1], 16, 47, nets=True, homes=lambda w: 0 if w < 31 else 1 if w < 33 else w - 31); lab.agents()
senders = {'w0': ['flow label=small to=w31 kind=r size=100 rate=20'], 'w1': ['flow label=larger to=w32 kind=r size=20000 rate=3']}
for w in [] if os.environ.get('CONTROL') else range(2, 10): senders[f'w{w}'] = [f'flow label=backlog to=w33-46 size={65000 if w < 6 else 1000000} from=2']
lab.process('senders', senders, nap_ms=2); lab.process('readers', {f'w{w}': [] for w in range(31, 47)}, nap_ms=2); lab.go()
for m in range(2, 16): lab.narrow(m, '2mbit')
lab.until(32); worst = lambda label: [round(lab.total(label, 'max', t, t + 1)) for t in range(2, 30)]
slow = sum(large > 200 + 3 * small for large, small in zip(worst('larger'), worst('small')))
print('longest wait by second, in ms, of 100 bytes:', *worst('small')); print('and of 20 KB:', *worst('larger'))
print(f"{'BUG' if slow >= 2 else 'ok'}: in {slow} seconds a request of 20 KB was held up, by up to {max(worst('larger'))} ms; small ones took up to {max(worst('small'))} ms")
got = lab.total('larger', 'got'); lab.end(); sys.exit(99 if got < 20 else int(slow >= 2))
PY
