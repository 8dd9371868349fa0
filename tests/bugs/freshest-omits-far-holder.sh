#!/bin/bash
# Expected to fail: journal/bugs/freshest-omits-far-holder.md
# api.md: in a reliable `freshest`, the first holder lacks "nothing that a worker knew ... 2 s ago", plus its `feed_age`. Promise 1: an answer about holders is right, or not reliable.
# No faults, default settings. m2 and m3 are behind a round trip of 980 ms, with no loss. w2, on m2, has read w0's last event, and keeps calling the library.
# Expected: from 6 s later, a reliable `freshest(w0)` on m1 names w2. (`silent(1 s)` there says that it cannot tell whether w2 is silent.) CONTROL=1 has a round trip of 100 ms.
. "$(dirname "$0")/common.sh"; export PYTHONPATH=$PREFIX/python PYTHONDONTWRITEBYTECODE=1
halves 4 $([ -n "$CONTROL" ] && echo 50 || echo ${MS:-490}) 0 --workers 4
timeout 90 python3 - <<'E'
import hearsay, os, sys, threading, time
try:
    W = [hearsay.Worker("fleet.toml", f"w{i}", timeout=30) for i in range(4)]
    def beat():
        while True: [w.stats() for w in W]; time.sleep(.02)
    threading.Thread(target=beat, daemon=True).start(); time.sleep(5)
    for to in 1, 2: W[0].tick(); W[0].send(to, b"x"); W[to].receive(20)
except hearsay.Error: os._exit(99)
time.sleep(6); o, reliable, wrong, unsure = hearsay.Observer("fleet.toml", "m1"), 0, 0, 0
for _ in range(750):
    f = o.freshest(0); bad = f.coverage.reliable and f.holders[0].stamp < W[2].knows(0)
    reliable += f.coverage.reliable; wrong += bad; unsure += bad and not o.silent(1).coverage.reliable; time.sleep(.02)
print(f"{wrong} of {reliable} reliable answers leave out the running best holder; silent(1 s) was not reliable at {unsure} of those moments", flush=True); os._exit(99 if reliable < 10 else bool(wrong))
E
