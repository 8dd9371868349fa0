#!/bin/bash
# Promise (docs/internals/formats/log.md: "a file that no head names goes within ten minutes"; src/protocol/tuning/logs.hpp: such files take no more room
# than is still free; docs/reference/operations.md: "Repair needs no operator").
# Steps: three machines. A worker rewrites its log, which leaves 400 MiB of dead files. Another program fills the rest of one machine's disk, and a second
# worker publishes for the first time. Deleting the dead files would give logs and published state room again. They are never deleted, so nothing is saved.
# CONTROL=1 leaves out that publish: the files then go within seconds, and saves go on.
# Cause (read): LogRemoval::tick removes a doomed file only while the store is not blanking. The blanks share a write with the version that needs a new
# block of `copies` (Store::begin_write), so that write fails with ENOSPC each time, and on_failure makes the blanking due again.
# Not in CI: it takes a minute or more.
. "$(dirname "$(realpath "$0")")/common.sh"
PREFIX=$PREFIX HERE=$HERE R=$R PYTHONPATH=$HERE PYTHONDONTWRITEBYTECODE=1 python3 - <<'END'
from logs_kit import *
ms = found(3); home, full = ms[:2]; w = Writer(home, "log"); other = home.worker("other"); assert w.save(400 * MB)
w.log.begin_rewrite(); w.log.end_rewrite(); assert w.save(1000); time.sleep(2); full.disk_size(440)
sh(f"cat /dev/zero > {full.disk}/filler", False)
if not CONTROL: other.publish(b"x" * 60000)
waited = w.save(100, 90); kept = full.metric("log_file_bytes") >> 20
end(0 if waited else 1, (f"saved in {shown(waited)}" if waited else f"not saved in 90 s ({w.error[-140:]})") + f". The full machine has {kept} MiB of log files, for a log of 1 KB")
END
