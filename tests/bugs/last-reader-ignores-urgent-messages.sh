#!/bin/bash
# A reliable `freshest` names the wrong last reader, or none, if the subject's last messages were urgent or requests.
# Promises: A5, A6, A8. concepts.md: the last reader is "who read the latest message that `q` sent". questions.md: a reliable answer's
#   winners "lack nothing that a worker knew or had read 2 s before". worker.hpp: `send_count` is "over all channels". No page or header limits this to one track.
# Rank: 1 (a reliable answer is wrong, for good, in a calm fleet with default settings).
# Steps: 3 machines. w0 sends an ordinary message to w1, then an urgent one to w2. Both are read and confirmed. 4 s later an observer asks
#   `freshest(w0)` and `freshest_exact(w0)`. Both are reliable and give readers = [w1, send_count 1]; w2 read send_count 2.
#   w3 only makes requests of w4, which reads and answers them: reliably, nobody has read anything of w3.
#   Then w2 crashes: `lost_reader` is not named either.
# Cause: readings are taken from the ordinary port alone: `resident.mailbox.contact(subject).read` in holders/own_claims.cpp (gather), late_reads.cpp and
#   nominations.cpp (`has_reader`), `Inbound::poll` (note_read), and `Endpoint::accept`, whose `header->sends` (the ceiling that "proves" the answer) skips side tracks.
#   It looks deliberate, so the cure may be a line in the manual. `hold` does look at every track (fixed/urgent-state-loses-tie.md).
# CONTROL=1 sends the same messages on the ordinary track.
. "$(dirname "$0")/common.sh"
init --machines 3 --workers 5; agents 3
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH=$PREFIX/python timeout 60 python3 - <<'PY'
import os, sys, time, threading, hearsay
sys.excepthook = lambda *e: (sys.__excepthook__(*e), print("the set-up failed", flush=True), os._exit(99))
urgent = not os.environ.get("CONTROL")
w = [hearsay.Worker("fleet.toml", f"w{i}") for i in range(5)]; ob = hearsay.Observer("fleet.toml", machine="m1")
for x in w: x.busy_for(60)
w[0].send(1, b"first"); m = w[1].receive(5); w[1].confirm(m); first = m.send_count
w[0].send(2, b"last", urgent=urgent); m = w[2].receive(5); w[2].confirm(m); last = m.send_count
assert (first, last) == (1, 2); w[0].flush(5)
asked = w[3].try_request(4, b"?", timeout=5) if urgent else w[3].send(4, b"?")
m = w[4].receive(5)
if urgent: w[4].reply(m, b"!"); w[3].wait_for_reply(asked)
w[4].confirm(m)
def settled(q):
    for _ in range(40): ob.freshest(q); time.sleep(.1)
    a = ob.freshest(q); assert a.coverage.reliable, a; return a
show = lambda a: [(f"w{h.worker}", h.send_count) for h in a.readers]
a, exact, b = settled(0), ob.freshest_exact(0).answer, settled(3); assert exact.coverage.reliable
w[2].abandon(); lost = settled(0).lost_reader; lost = lost.worker if lost and lost.incarnation else None
ok = show(a)[:1] == show(exact)[:1] == [("w2", 2)] and show(b) == [("w4", 1)] and lost == 2
print(f"w2 read w0's last message (send_count 2); reliable readers: {show(a)}, exact: {show(exact)}, lost_reader after w2's crash: {lost}; w4 read w3's only message; reliable readers: {show(b)}", flush=True)
os._exit(0 if ok else 1)
PY
r=$?; exit $((r > 1 ? 99 : r))
