#!/bin/bash
# Expected: after stop_receiving, later messages wait at their senders for delivery_timeout, 5 s, and then fail (Q6, U4).
# A worker stops only its urgent track, drains it, and runs on. It is then sent a request with no deadline, and an urgent message. CONTROL=1 stops both tracks.
. "$(dirname "$(realpath "$0")")/common.sh"
export PREFIX T R; PYTHONDONTWRITEBYTECODE=1 PYTHONPATH=$HERE timeout 280 python3 -u - <<'EOF'
from leads_lab import *
ms = found(3, "--workers", "3"); x = Process(ms[1], "w1"); y = Process(ms[2], "w2"); a = ms[0].open("w0")
x("w.stop_receiving()" if CONTROL else "w.stop_receiving(track=hearsay.Track.URGENT)"); need(x("w.receive(5, track=hearsay.Track.URGENT)") == "Empty", "the drain")
r = a.try_request(1, b"job"); a.send(1, b"x", urgent=True); began = now(); got = []
def look():
    try: a.try_take_reply(r)
    except hearsay.Error as e: return type(e).__name__
result = until(look, 25); took = now() - began; sleep(0.5); got = fates(a.outcomes())
if os.environ.get("THEN"):
    x.kill(); x = Process(ms[1], "w1"); print("successor:", x("bytes(w.receive(4).payload)"))
end(int(not result or not got), f"after {took:.1f} s the request is {result or 'still open'}, and the urgent message has {got or 'no outcome'}")
EOF
