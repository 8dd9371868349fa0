#!/bin/bash
# Rank 2, one ordinary fault. Promises 6 and 7. logs.md says that a log waits for its own repair, and S12 that a lost machine is replaced
# after a second.
#
# Steps: four machines with default settings. 17 workers of m0 have logs of 24 MiB. One of their keepers is switched off, and the logs
# are copied to the fourth machine over 10 Mbit/s. A new worker of m0 then publishes one byte. It is not saved until two logs have been
# copied whole, which takes 40 s here. The timeout names no obstacle. With logs of 2 GiB at 100 Mbit/s it would be 7 minutes.
#
# Cause (read): an agent makes 16 changes of set at a time (`kMostSetChanges`, SetChanges::has_room_for), and a first save needs one.
# The gate copies one log at a time, but LogProgress::tick counts its progress for all that wait, so the 15 idle changes keep their
# places. A place that comes free goes to the lowest worker id (SetUpkeep::serve).
#
# CONTROL=1 has 14 logs.
# Not in CI: it takes a minute or more.
source "$(dirname "$0")/common.sh"
PREFIX=$PREFIX HERE=$HERE R=$R PYTHONPATH=$HERE python3 -B -u - <<'PY'
from pools_kit import *
ms = found(4); a = ms[0]
logs = [Writer(a, f"log{i}") for i in range(14 if CONTROL else 17)]
for w in logs: assert w.save(24 * MB)
time.sleep(3); members = a.keepers("log0"); assert len(members) == 3
lost, spare = next(m for m in members if m != a), next(m for m in ms if m not in members)
spare.rate(10); lost.power_off(); time.sleep(5)
new = a.worker("new"); took = timed(lambda: new.wait_for_copies(new.publish(b"y"), 60)); pulled = spare.metric("log_bytes_pulled") / MB; assert pulled
verdict(took is None or took > 10, f"a first save of one byte took {shown(took)}, by when {pulled:.0f} MiB of the logs of others had been copied")
PY
