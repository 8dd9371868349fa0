#!/bin/bash
# Expected: each set has a lasting anchor while lasting machines have room (S11). Three lasting machines anchor 218 workers each at this `max_state_bytes`.
# Fourteen short-lived machines run 16 jobs each, and leave. A service runs on one of three other short-lived machines, which are then lost. CONTROL=1 lets only twelve leave.
. "$(dirname "$(realpath "$0")")/common.sh"
PREFIX=$PREFIX HERE=$HERE R=$R PYTHONPATH=$HERE python3 -B - <<'END'
from state_lab import *
CONTROL = os.environ.get("CONTROL")
ring = [16, 12, 5, 0, 17, 19, 6, 15, 3, 2, 11, 14, 13, 1, 10, 4, 8, 9, 18, 7]   # Machine ids, in the order of placement.
ms = found(20, "--workers 0 --queue-grace 0 --max-state-bytes 1MiB", lambda i: "" if i in ring[:3] else "short-lived")
lasting, going, spot = ([ms[i] for i in part] for part in (ring[:3], ring[3:17], ring[17:]))
service = spot[0].worker("service", join=True); save(service, b"precious")
for m in going:
    for n in range(16): w = m.worker(f"{m.name}-job{n}", join=True); save(w, b"x"); w.close()
ask = lasting[0]; time.sleep(1); before = names(ask.state("service").kept_on); assert ask.metric("sets_unanchored") == 0
for m in going[:12 if CONTROL else 14]: m.cli("leave")
time.sleep(8); save(service, b"precious"); after = names(ask.state("service").kept_on); unanchored = ask.metric("sets_unanchored")
for m in spot: m.agent.kill()
time.sleep(5); s = ask.state("service")
end(int(s.bytes != b"precious"), f"lasting are {[m.name for m in lasting]}; the service was kept on {before}, then on {after}; {unanchored} of 225 sets unanchored; after the loss: {brief(s)}")
END
