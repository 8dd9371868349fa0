#!/bin/bash
# w1 stops its urgent track and reads it until empty. An urgent message is then sent, w1 stops and drains the ordinary track, and closes. A successor opens at once.
# Expected: the successor gets the message. CONTROL=1 stops the ordinary track first. LOOK=1 receives once more before the close.
. "$(dirname "$(realpath "$0")")/common.sh"
PREFIX=$PREFIX HERE=$HERE R=$R PYTHONPATH=$HERE:$PREFIX/python timeout 100 python3 -B - <<'END'
from core_lab import *
ms = found(3, "--workers 3"); a, b = run(ms[0], "w0"), ms[1].worker("w1"); tell(a, b); tell(a, b, urgent=True)
def drain(track):
    b.stop_receiving(track=track)
    try: b.receive(5, track=track); end(99, "a stray message")
    except hearsay.Empty: pass
tracks = [hearsay.Track.URGENT, hearsay.Track.ORDINARY][::-1 if CONTROL else 1]
drain(tracks[0]); a.send(1, b"late", 5, urgent=not CONTROL); time.sleep(.3); drain(tracks[1])
if os.environ.get("LOOK") and (m := b.try_receive()): end(1, f"after empty, the stopped track gave {m.payload}")
b.close(); b = ms[1].worker("w1")
try: m = b.receive(3); b.confirm(m); got = m.payload
except hearsay.TimedOut: got = None
time.sleep(.5); end(int(got != b"late"), f"the successor got {got}; outcomes: {[o.fate.name for o in a.outcomes()]}")
END
