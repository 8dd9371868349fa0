#!/bin/bash
# A reliable `freshest` ranks the keeper of an OLDER state first, if that keeper has also had an urgent message or a reply from the subject.
# Promises: S21, B8. state.md: "Where states share a stamp, the later ranks higher if `hold` comes before the next receive from `q`." Both keepers here do just that.
# Rank: 1 (as fixed/urgent-state-loses-tie.md, whose fix brought this in). Plain use, no fault. It takes an event_resolution above 0, the default past 256 workers (100 ms to 1.6 s).
# Steps: within one event, w0 sends state 1 to w1, state 2 to w2, and then an urgent ping to w1. w1's `receive` gives the ping first, as it must, and then state 1, which it holds at once.
#   w2 receives state 2 and holds it at once. `freshest(w0).keepers` is then reliable, and names w1 (send_count 3) before w2 (2), for good: a coordinator restores the older state.
#   The second part has no urgent send at all: w0 only replies to a request of w3, which keeps state 1. The library reads replies by itself, so no order of the program's calls can avoid it.
# Cause: StateWriter::hold (client/state_writer.cpp) takes the highest send count that any track last read under that stamp, the reply track included, and not that of the message held.
# CONTROL=1 leaves out the ping and the request.
. "$(dirname "$0")/common.sh"
init --machines 3 --workers 6 --event-resolution 800ms; agents 3
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH=$PREFIX/python timeout 60 python3 - <<'PY'
import os, sys, time, hearsay
sys.excepthook = lambda *e: (sys.__excepthook__(*e), print("the set-up failed", flush=True), os._exit(99))
trigger = not os.environ.get("CONTROL")
w = [hearsay.Worker("fleet.toml", f"w{i}") for i in range(6)]; ob = hearsay.Observer("fleet.toml", machine="m2")
for x in w: x.busy_for(60)
def keep(k):  # the manual's keeper: hold right after the receive that gave the state
    while True:
        with w[k].receive(5) as m:
            if m.payload.startswith(b"state"): w[k].hold(m.sender, m.stamp); return m
def play(q, older, newer, how):
    for _ in range(10):
        if trigger and how == "reply": asked = w[older].try_request(q, b"how are you?", timeout=5); request = w[q].receive(5)
        w[q].send(older, b"state 1"); w[q].send(newer, b"state 2")
        if trigger and how == "ping": w[q].send(older, b"ping", urgent=True)
        if trigger and how == "reply": w[q].reply(request, b"fine"); w[q].confirm(request); w[older].wait_for_reply(asked)
        end = w[q].knows(q); time.sleep(.3); a, b = keep(older), keep(newer)
        if a.stamp == b.stamp == end: break
    else: raise RuntimeError("the sends never shared an event")
    assert a.send_count < b.send_count
    for _ in range(30): ob.freshest(q); time.sleep(.1)
    f = ob.freshest(q); assert f.coverage.reliable and len(f.keepers) == 2, f
    return f.keepers[0].worker == newer, f"{how}: w{newer} holds the later state; reliable keepers: {[(f'w{h.worker}', h.send_count) for h in f.keepers]}"
results = [play(0, 1, 2, "ping"), play(5, 3, 4, "reply")]
print("; ".join(text for _, text in results), flush=True); os._exit(0 if all(ok for ok, _ in results) else 1)
PY
r=$?; exit $((r > 1 ? 99 : r))
