#!/bin/bash
# Promise (docs/reference/operations.md): "Repair needs no operator. A machine is replaced in its replica sets when it is unheard for a second ... or has
# a full or failing disk." docs/reference/logs.md: saves wait "while another machine copies it".
# Steps: six machines on links of 200 Mbit/s, and a log of 150 MiB. Of the three machines outside its set, two have room for only 120 MiB of logs. The third
# has plenty. One member loses power. The two copy the log in turn until they are full, delete it, and begin again. The third is never asked, and the
# worker saves nothing. CONTROL=1 gives the second of the two a large disk, and the save takes about 13 s.
# Cause (read): Placement::pass_over rests a machine that refuses for 2 s at most (`refusal_rest`), as "a refusal comes at once". For a log it comes after
# a long copy, so each has had its rest when the other refuses, and SetUpkeep::choose goes back to it. LogRemoval has freed its room meanwhile.
# LogGate does not compare what a head lacks with the free room before it begins.
# Not in CI: it takes a minute or more.
. "$(dirname "$(realpath "$0")")/common.sh"
PREFIX=$PREFIX HERE=$HERE R=$R PYTHONPATH=$HERE PYTHONDONTWRITEBYTECODE=1 python3 - <<'END'
from logs_kit import *
ms = found(6); home = ms[0]; w = Writer(home, "log"); members, others = stand_ins(home, w, "log")
assert w.save(150 * MB)
for m in others[:1 if CONTROL else 2]: m.disk_size(256 + 120)  # Logs leave 256 MiB free.
for m in ms: m.rate(200)
members[2].power_off(); waited = w.save(100, 90)
pulled = ", ".join(f"{m} {m.metric('log_bytes_pulled') >> 20} MiB" for m in others)
end(0 if waited else 1, (f"100 bytes were saved after {shown(waited)}" if waited else "100 bytes were not saved in 90 s") + f". Copied so far: {pulled}")
END
