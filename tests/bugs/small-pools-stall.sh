#!/bin/bash
# Expected: healthy channels go on, and what is confirmed is `delivered`. Each worker has a pool of 24 contacts, and each of 48 sends to every
# other, ten times a second apart. No message may take over 5 s. CONTROL=1 has pools that hold all.
. "$(dirname "$(realpath "$0")")/common.sh"
export HEARSAY_TUNING=most_contacts=$([ -n "$CONTROL" ] && echo 1000 || echo 24)
PYTHONDONTWRITEBYTECODE=1 PREFIX=$PREFIX HERE=$HERE R=$R PYTHONPATH=$HERE python3 -u - <<'EOF'
from logs_kit import *
ms = found(3); workers = [ms[i % 3].worker(f"n{i}") for i in range(48)]; time.sleep(2); sent = got = failed = slowest = 0; began = time.time()
for turn in range(2000):
    for one in workers:
        for other in workers if turn % 50 == 0 and turn < 500 else []:
            try: one.try_send(other.id, str(time.time()).encode()); sent += 1
            except hearsay.NoRoom: pass
        while message := one.try_receive(): one.confirm(message); got += 1; slowest = max(slowest, time.time() - float(bytes(message.payload)))
        for o in one.outcomes():
            if o.fate != hearsay.Fate.DELIVERED: failed += o.last.number - o.first.number + 1; one.dismiss(o)
    if turn > 500 and got == sent: break
    time.sleep(0.02)
end(int(slowest > 5 or failed > 0 or got < sent), f"{got} of {sent} messages arrived, the slowest after {slowest:.1f} s, and {failed} failed")
EOF
