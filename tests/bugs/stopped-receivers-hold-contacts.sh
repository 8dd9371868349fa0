#!/bin/bash
# Expected: a stopped worker holds up only its own channels. A worker has a pool of 24 contacts, and sends an urgent message to each of 30 that
# do not read. Then it sends one to a worker that does. CONTROL=1 has a pool that holds all.
. "$(dirname "$(realpath "$0")")/common.sh"
export HEARSAY_TUNING=most_contacts=$([ -n "$CONTROL" ] && echo 1000 || echo 24)
PYTHONDONTWRITEBYTECODE=1 PREFIX=$PREFIX HERE=$HERE R=$R PYTHONPATH=$HERE python3 -u - <<'EOF'
from logs_kit import *
ms = found(3); stopped = [ms[1 + i % 2].worker(f"stopped{i}") for i in range(30)]; sender, reader = ms[0].worker("sender"), ms[1].worker("reader")
until(lambda: sender.find("reader"))
for one in stopped: sender.send(one.id, b"unread", 5, urgent=True)
time.sleep(2); sender.send(reader.id, b"text", 5, urgent=True)
try: reader.receive(10)
except hearsay.TimedOut: end(1, "the message to the healthy worker has not arrived in 10 s")
end(0, "it arrives")
EOF
