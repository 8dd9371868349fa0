#!/bin/bash
# Expected to fail: journal/bugs/round-trip-over-a-second-hangs.md
# promises.md 7: a link counts "as long as any bytes pass each way, however few or late"; how-it-works.md: it is clear "however long its round trip". Promise 4: each message ends in an outcome.
# No faults, default settings. m2 and m3 are behind a round trip of 1.1 s, with no loss. w0 sends one message to w2, which is receiving.
# Expected: within 30 s it arrives, or its sender is told that it failed. CONTROL=1 has a round trip of 0.8 s.
. "$(dirname "$0")/common.sh"; export PYTHONPATH=$PREFIX/python PYTHONDONTWRITEBYTECODE=1
halves 4 $([ -n "$CONTROL" ] && echo 400 || echo ${MS:-550}) 0 --workers 4
timeout 90 python3 - <<'E'
import hearsay, os, sys, time
try: a, b = [hearsay.Worker("fleet.toml", f"w{i}", timeout=30) for i in (0, 2)]
except hearsay.Error: sys.exit(99)
for _ in range(250): a.stats(); b.stats(); time.sleep(.02)
a.send(2, b"x"); start, got, outcomes = time.monotonic(), 0, []
while time.monotonic() - start < 30 and not outcomes: got += bool(b.try_receive()); outcomes = a.outcomes(); time.sleep(.02)
print(f"after {time.monotonic() - start:.0f} s: {got} of 1 received, outcomes {[o.fate.name for o in outcomes]}"); sys.exit(not outcomes)
E
