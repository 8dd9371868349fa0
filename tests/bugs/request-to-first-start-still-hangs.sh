#!/bin/bash
# w0 asks w1, with no deadline, just before its first start, and does other work for a second or two. Meanwhile w1 confirms the request,
# crashes and restarts. Expected: `unanswered` after delivery_timeout. CONTROL=1 has w1 run once before.
. "$(dirname "$(realpath "$0")")/common.sh"
PREFIX=$PREFIX HERE=$HERE R=$R PYTHONPATH=$HERE timeout 100 python3 -B - <<'END'
from core_lab import *
ms = found(3, "--workers 3"); a = ms[0].worker("w0")
if CONTROL: ms[1].worker("w1").close(); time.sleep(1)
asked = a.try_request(1, b"job")
b = ms[1].worker("w1"); b.confirm(b.receive(4)); time.sleep(.3); b.abandon(); b = run(ms[1], "w1"); time.sleep(1)
for _ in range(200):
    try: a.try_take_reply(asked); time.sleep(.1)
    except hearsay.Unanswered: end(0, "unanswered")
end(1, "the request is still open 20 s after its reader crashed")
END
