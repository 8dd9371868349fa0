#!/bin/bash
# `waited` is too long by up to a 2,048th of the time that a message stayed at its sender, even on one machine.
# Promise: M24. worker.hpp: "within a tick of the kernel. From another machine it is too long by up to the way's round trip and 2 ms a hop."
# Rank: 3, and slight: 16 ms after 36 s, and by the code about a second after an hour. A line in the header would cure it.
# Steps: one machine. The reader is busy for 36 s, and its urgent queue is full, so 40 messages wait at the sender. Each `waited` is compared with a bound from the same clock.
# Cause: Letterhead::way is a ShortSpan (ipc/labels.hpp), which keeps 11 bits and rounds up.
# CONTROL=1 sends them on the ordinary track, where they wait as long, but in the queue.
# Not in CI: it judges to a few milliseconds.
. "$(dirname "$0")/common.sh"
init --machines 1 --workers 2; agents 1
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH=$PREFIX/python timeout 90 python3 - <<'PY'
import os, sys, time, hearsay
sys.excepthook = lambda *e: (sys.__excepthook__(*e), print("the set-up failed", flush=True), os._exit(99))
s, r = hearsay.Worker("fleet.toml", "w0"), hearsay.Worker("fleet.toml", "w1"); s.busy_for(80); r.busy_for(80); before, over = [], []
for i in range(55):
    before.append(time.monotonic()); s.send(1, b"x" * (60000 if i < 2 else 1000), 5, urgent=not os.environ.get("CONTROL")); time.sleep(.003)
time.sleep(36)
for t in before:
    with r.receive(5) as m: over.append(m.waited - (time.monotonic() - t))
print(f"`waited` was up to {max(over) * 1000:.1f} ms longer than the whole time from before the send to after the receive", flush=True); os._exit(1 if max(over) > .011 else 0)
PY
r=$?; exit $((r > 1 ? 99 : r))
