#!/bin/bash
# Promise (docs/promises.md 6; docs/reference/operations.md): a machine with a full disk is replaced, and one worker's trouble holds up no other.
# Steps: six machines on links of 200 Mbit/s, and a log of 150 MiB. A machine outside its set has room for only 120 MiB of logs, and a worker `own` with
# a tiny log. A member loses power, and the set is repaired elsewhere. From then on the small machine copies the log until it is full, deletes it, and
# begins again, for ever. That takes over half of the link of the log's machine, and the 100 KiB saves of `own` stop for up to 6 s whenever the disk is full.
# CONTROL=1 gives that machine a large disk.
# Cause (read): as in two-small-disks-stop-saves.sh. After `refusal_rest` (2 s at most), SetUpkeep takes it for the better member again, and rehearses.
# Not in CI: it takes a minute or more.
. "$(dirname "$(realpath "$0")")/common.sh"
PREFIX=$PREFIX HERE=$HERE R=$R PYTHONPATH=$HERE PYTHONDONTWRITEBYTECODE=1 python3 - <<'END'
from logs_kit import *
ms = found(6); home = ms[0]; w = Writer(home, "log"); members, others = stand_ins(home, w, "log"); small = others[0]
assert w.save(150 * MB)
if not CONTROL: small.disk_size(256 + 120)  # Logs leave 256 MiB free.
for m in ms: m.rate(200)
own = Writer(small, "own"); assert own.save(100)
members[2].power_off(); assert w.save(100, 60); time.sleep(10)
before, began, waits = small.metric("log_bytes_pulled"), time.time(), []
while time.time() - began < 60: waits.append(own.save(100 << 10, 20) or 20); time.sleep(0.2)
copied = (small.metric("log_bytes_pulled") - before) >> 20
end(1 if copied > 300 else 0, f"in a minute after the repair, with the large log idle, {small} copied {copied} MiB of it. "
    f"{sum(x > 0.9 for x in waits)} saves of its own worker took a second or more, and the longest {shown(max(waits))}")
END
