#!/bin/bash
# Expected to fail: journal/bugs/detour-lists-workers.md
# api.md, Silence: "The answer is not reliable while only that round trip puts a worker past `t`."
# m0 and m1 are side by side, and m2 and m3 are a round trip of 440 ms away. The link between m0 and m1 is cut, so their way leads through
# the far side: 880 ms there and back. Every worker keeps sending, and nothing is lost. Expected: from 6 s after the cut, a reliable `silent(1 s)` lists nobody.
# CONTROL=1: that link is cut from the start, so the way is just as long, but was never shorter.
. "$(dirname "$0")/common.sh"; export PYTHONPATH=$PREFIX/python PYTHONDONTWRITEBYTECODE=1
cat > ./cut <<'E'
nft "add table inet cut; add chain inet cut in { type filter hook input priority 0; }; add rule inet cut in ip saddr { 10.9.1.1, 10.9.1.2 } ip daddr { 10.9.1.1, 10.9.1.2 } drop"
E
[ -z "$CONTROL" ] || sh cut || exit 99
halves 4 ${MS:-220} 0 --workers 4
timeout 90 python3 - <<'E'
import hearsay, os, sys, time
try: workers = [hearsay.Worker("fleet.toml", f"w{i}", timeout=30) for i in range(4)]
except hearsay.Error: sys.exit(99)
start, reliable, wrong, causes, cut, got = time.monotonic(), 0, 0, set(), False, 0
while (now := time.monotonic() - start) < 30:
    if now > 4 and not cut: cut = True; os.system("sh cut") and sys.exit(99)
    for i, worker in enumerate(workers):
        worker.send(i ^ 1, bytes(100)); worker.outcomes()
        while worker.try_receive(): got += now > 10 and i < 2
        silent = worker.silent(1)
        if now > 10 and i < 2 and silent.coverage.reliable: reliable += 1; wrong += bool(silent.workers); causes |= {(i, p.worker, p.cause.name, round(p.silent_for, 1)) for p in silent.workers}
    time.sleep(0.05)
print(f"{wrong} of {reliable} reliable answers on m0 and m1 list a running worker, while {got} messages crossed between them", *sorted(causes)); sys.exit(99 if reliable < 30 or got < 100 else bool(wrong))
E
