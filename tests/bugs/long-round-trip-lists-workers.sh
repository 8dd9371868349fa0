#!/bin/bash
# Expected to fail: journal/bugs/long-round-trip-lists-workers.md
# No faults, default settings. Two of four machines are behind a round trip of 600 ms with no loss, and every worker keeps sending. api.md: "Signs of life take
# up to 350 ms to arrive, plus the network's delay", which is 650 ms here. So a reliable `silent(1 s)` must list nobody. CONTROL=1 has a round trip of 100 ms.
. "$(dirname "$0")/common.sh"; export PYTHONPATH=$PREFIX/python
halves 4 $([ -n "$CONTROL" ] && echo 50 || echo 300) 0 --workers 4
timeout 90 python3 - <<'E'
import hearsay, sys, time
try: workers = [hearsay.Worker("fleet.toml", f"w{i}", timeout=30) for i in range(4)]
except hearsay.Error: sys.exit(99)
start, reliable, wrong, causes = time.monotonic(), 0, 0, set()
while (now := time.monotonic() - start) < 36:
    for i, worker in enumerate(workers):
        worker.send((i + 2) % 4, bytes(1000)); worker.outcomes()
        while worker.try_receive(): pass
        silent = worker.silent(1)
        if now > 6 and silent.coverage.reliable: reliable += 1; wrong += bool(silent.workers); causes |= {(p.cause.name, round(p.silent_for, 1)) for p in silent.workers}
    time.sleep(0.1)
print(f"{wrong} of {reliable} reliable answers list a running worker", *sorted(causes)); sys.exit(99 if reliable < 30 else bool(wrong))
E
