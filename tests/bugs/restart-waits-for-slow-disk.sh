#!/bin/bash
# Expected: a worker restarts in place within the default timeout, though syncs on its machine take SYNC_MS (750). Fifteen workers publish 1 MiB each second.
# CONTROL=1 leaves the disk quick.
. "$(dirname "$(realpath "$0")")/common.sh"
PREFIX=$PREFIX HERE=$HERE R=$R PYTHONPATH=$HERE python3 -B - <<'END'
from state_lab import *
CONTROL = os.environ.get("CONTROL")
import threading
ms = found(4, "--workers 0 --max-state-bytes 1MiB", faulty=[3]); home = ms[3]; state = os.urandom(1 << 20)
others = [home.worker(f"j{i}", join=True) for i in range(14)]; w = home.worker("job", join=True)
for o in others + [w]: save(o, state)
def publish():
    while True: [o.publish(state) for o in others]; time.sleep(1)
threading.Thread(target=publish, daemon=True).start()
if not CONTROL: home.fault("slow", os.environ.get("SYNC_MS", 750))
time.sleep(3); took, failures = [], []
for _ in range(4):
    w.publish(state); w.close(); began = time.time(); w = None
    while not w:
        try: w = home.worker("job", join=True)
        except hearsay.NoAgent as e: failures.append(e)
    took.append(round(time.time() - began, 2)); time.sleep(0.3)
end(int(bool(failures)), f"opens took {took} s, and {len(failures)} failed {failures[:1]}")
END
