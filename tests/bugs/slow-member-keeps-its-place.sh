#!/bin/bash
# Promise (docs/reference/operations.md): "A machine is replaced in its replica sets when it is unheard for a second, holds up a save for as long, ...".
# Steps: five machines. The link of one member of a log's set falls to 40 Mbit/s, while two fast machines stand idle. The worker rewrites its 70 MiB three
# times. Each save takes 16 s, where a copy to an idle machine takes 0.3 s. The member keeps its place, unless by chance it makes no progress for a second.
# CONTROL=1 slows a machine that is no member.
# Cause (read): Saving::send_what_is_due moves `lacks_since` up to each `pulling` record, which LogProgress::tick sends for any progress at all. So a
# member that syncs one stretch a second is never late, however far behind it falls. SetUpkeep::review also makes no trial for a log.
# Not in CI: it takes nearly a minute.
. "$(dirname "$(realpath "$0")")/common.sh"
PREFIX=$PREFIX HERE=$HERE R=$R PYTHONPATH=$HERE PYTHONDONTWRITEBYTECODE=1 python3 - <<'END'
from logs_kit import *
ms = found(5); home = ms[0]; w = Writer(home, "log"); calm = w.save(70 * MB); assert calm; time.sleep(3); members = home.keepers("log")
slow = next(m for m in ms if m not in members) if CONTROL else members[1]; slow.rate(40); waits = []
for _ in range(3): w.log.begin_rewrite(); w.log.end_rewrite(); waits.append(w.save(70 * MB, 40) or 40)
end(1 if max(waits) > 10 else 0, f"70 MiB were saved in {shown(calm)}, and then in {', '.join(map(shown, waits))}. The slow one is {slow}, and the set {home.keepers('log')}")
END
