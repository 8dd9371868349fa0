#!/bin/bash
# A worker has left its group. Seconds later another machine's agent is restarted with SIGTERM, five times.
# On that machine the leaver must own no key throughout. CONTROL=1 leaves out the restarts.
# PIPELINE=1 shows it on the example: the ingest's agent restarts while a moved aggregator is not yet started again.
. "$(dirname "$(realpath "$0")")/common.sh"
if [ -n "$PIPELINE" ]; then . "$HERE/user_pipeline.bash"; python3 - <<'E'
from user_lab import *
p = Pipeline(4); p.fill(1000); need(p.stop('aggregator-0', SIGUSR2) == 0, 'the move'); sleep(2); stop = threading.Event()
def feed():
    with socket.create_connection(('127.0.0.1', p.port('ingest-0', 'statsd'))) as link:
        link.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        while not stop.wait(.0005): link.sendall(b'api.k%d:1|c\n' % (p.sent % 100)); p.sent += 1
t = threading.Thread(target=feed, daemon=True); t.start()
for _ in range(5):
    if not CONTROL: p.agents['m0'].terminate(); p.agents['m0'].wait(); p.agent('m0')
    sleep(1)
stop.set(); t.join(); sleep(8); p.start('aggregator-0', 'm2'); whole = p.whole(5)
end(int(not whole), f"the totals are {p.query()['Count']} of {p.sent}; the ingest's fates are {p.stats()['fates']}")
E
exit; fi
init --machines 3 --workers 0; agent m1; agent m2
R=$R H=$H PYTHONPATH=$PREFIX/python PYTHONDONTWRITEBYTECODE=1 timeout 90 python3 - > said <<'E'
import hearsay, os, subprocess, sys, time
R = os.environ['R']
def agent(): return subprocess.Popen([os.environ['H'], 'agent', '-m', 'm0'], stderr=open('m0.log', 'a'))
m0 = agent(); asker, leaver = (hearsay.Worker(f'{R}/m{i}/', f'j{i}', join=True, group='g', timeout=30) for i in range(2))
def owns(): return leaver.id in asker.owners('g', 'key', 2).workers
leaver.leave_group(); time.sleep(3); assert not owns(); spans = []
for _ in range(5):
    if not os.environ.get('CONTROL'): m0.terminate(); m0.wait(); m0 = agent()
    end, wrong = time.monotonic() + 2, []
    while (t := time.monotonic()) < end:
        if owns(): wrong.append(t)
    if wrong: spans.append(round(1e3 * (wrong[-1] - wrong[0]), 1))
print(f'the leaver owned keys again in {len(spans)} of 5 turns, for {spans} ms'); sys.exit(bool(spans))
E
code=$?; cat said; [ -s said ] || code=99; exit $code
