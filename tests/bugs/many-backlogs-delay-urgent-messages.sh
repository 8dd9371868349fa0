#!/bin/bash
# Rank 3, plain use. Promise 6: "a backlog of ordinary messages holds up no urgent message or request". It is what is left of
# backlog-delays-urgent-messages when several machines stream to one.
#
# Steps: m0's way in is limited to 20 Mbit/s, with a queue of 50 ms. Eight machines stream ordinary messages of 100 KB to it. One of
# them also sends 20 urgent messages of 100 bytes a second, and as many writes on a plain TCP connection. The urgent ones take
# several times as long as those, and up to 1.5 s.
#
# Cause (read only): the express lane passes the agent's queues, but shares the link's one TCP connection. LinkWindow lets each link
# keep `kLeastSlack` (32 KiB) unsent in the kernel, which is 100 ms of a link's share here, and a frame may overrun that. The eight
# links also overflow the queue, and an express segment then waits for every resent packet ahead of it.
#
# CONTROL=1 leaves the streams out.
# Not in CI: it needs idle cores.
source "$(dirname "$0")/common.sh"
R=$R/run PYTHONPATH=$HERE python3 -B -u - "$PREFIX" <<'PY'
from limits_kit import *
lab = Lab(sys.argv[1], 9, 18, nets=True); lab.agents(); lab.narrow(0, '20mbit')
for m in [] if os.environ.get('CONTROL') else range(1, 9): lab.worker(f'w{m}', 'flow label=stream to=w0 size=100000')
lab.worker('w10', 'flow label=urgent to=w9 kind=u size=100 rate=20'); lab.worker('w0'); lab.worker('w9')
inside = lambda m, code, **more: sp.Popen(['nsenter', '-n', '-t', str(lab.ns[m].pid), 'python3', '-c', 'import socket, struct, time\n' + code], **more)
server = inside(0, '''c = socket.create_server(("", 9)).accept()[0].makefile("rb"); w = []
while len(b := c.read(8)) == 8: w.append((time.monotonic() - struct.unpack("d", b)[0]) * 1e3)
print(sum(w[60:]) / len(w[60:]), max(w[60:]))''', stdout=sp.PIPE)
lab.go(); inside(1, '''s = socket.create_connection(("10.7.0.1", 9)); s.setsockopt(6, socket.TCP_NODELAY, 1)
for i in range(460): s.send(struct.pack("d", time.monotonic())); time.sleep(.05)''')
tcp, tcp_most = map(float, server.communicate(timeout=60)[0].split()); lab.until(26); mean = lab.mean('urgent', 3, 23); is_bug = mean > 30 + 2 * tcp
print(f"{'BUG' if is_bug else 'ok'}: urgent messages took {mean:.0f} ms on average and up to {lab.total('urgent', 'max', 3, 23):.0f}; plain TCP took {tcp:.0f} and up to {tcp_most:.0f}")
got = lab.total('urgent', 'got'); lab.end(); sys.exit(99 if got < 200 else int(is_bug))
PY
