#!/bin/bash
# Expected: no message to a running receiver times out while some route leads to it. Twenty machines are cut down to a random tree. For 20 s
# each one's worker then sends to every other. CONTROL=1 has eight machines.
# Not in CI: it needs idle cores.
. "$(dirname "$(realpath "$0")")/common.sh"
PYTHONDONTWRITEBYTECODE=1 PREFIX=$PREFIX HERE=$HERE R=$R PYTHONPATH=$HERE python3 -u - <<'EOF'
from logs_kit import *
import random
random.seed(1); ms = found(8 if CONTROL else 20); workers = [m.worker(f"on-{m}") for m in ms]
for one in workers: until(lambda: all(one.find(f"on-{m}") for m in ms))
order = random.sample(ms, len(ms)); tree = [{m, random.choice(order[:i])} for i, m in enumerate(order) if i]
for m in ms:
    far = ",".join(other.ip for other in ms if other != m and {m, other} not in tree)
    sh(f"{m.inside} nft 'add table ip t; add chain ip t c {{ type filter hook input priority 0; }}; add rule ip t c ip saddr {{ {far} }} drop'")
sent = failed = 0
for second in range(30):
    for one in workers:
        for other in workers if second < 20 else []: one.try_send(other.id, b"text"); sent += 1
        while message := one.try_receive(): one.confirm(message)
        for o in one.outcomes():
            if o.fate != hearsay.Fate.DELIVERED: failed += o.last.number - o.first.number + 1; one.dismiss(o)
    time.sleep(1)
end(int(failed > 0), f"{failed} of {sent} messages failed")
EOF
