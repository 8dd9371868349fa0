#!/bin/bash
# A worker has moved 1,023 times (here: its entry says so). All five machines lose power, and four return.
# Expected: it restarts in place, as its neighbour does. CONTROL=1 gives it 1,022 moves.
. "$(dirname "$(realpath "$0")")/common.sh"
PREFIX=$PREFIX HERE=$HERE R=$R PYTHONPATH=$HERE python3 -B - <<'END'
from core_lab import *
ms = found(5, "--workers 6")
sh(f"sed -i '/^w0 /s/ }}/, moves = {1022 if CONTROL else 1023} }}/' fleet.toml"); time.sleep(3)
ms[0].worker("w0").close(); other = next(x.name for x in ms[0].ask.members() if x.machine == 0 and x.name != "w0"); time.sleep(1)
for m in ms: m.power_off()
for m in ms[:4]: m.start()
time.sleep(1); ms[0].worker(other, timeout=20).close()
try: ms[0].worker("w0", timeout=30).close()
except hearsay.Error as e: end(1, f"{other} opened, but after 30 s: {e}")
end(0, "both opened")
END
