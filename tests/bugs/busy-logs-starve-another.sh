#!/bin/bash
# Promise (docs/promises.md 6 and 7; docs/reference/logs.md): with too little network, all get a share, and no worker holds up another.
# Steps: five healthy machines on links of 100 Mbit/s. Four workers on one of them each commit 1.5 MiB, wait until that is saved, and go on. A fifth
# commits 8 MiB once, which a fair share would carry in 7 s. It is not saved for as long as the others go on, and its error names no cause.
# With LOSE=1 the fifth has saved those 8 MiB before, a member loses power, and it commits 100 bytes: the repair starves in the same way.
# CONTROL=1 stops the four first.
# Cause (read): LogGate::pull_for_all serves the head that lacks least, stops at the first that lacks much, and has no ageing or turns. LogProgress::tick
# reports progress with any log as progress with all that wait, so the member is not replaced either, and no obstacle is shown.
# Not in CI: it takes nearly a minute.
. "$(dirname "$(realpath "$0")")/common.sh"
PREFIX=$PREFIX HERE=$HERE R=$R PYTHONPATH=$HERE PYTHONDONTWRITEBYTECODE=1 python3 - <<'END'
from logs_kit import *
ms = found(5); home = ms[0]; LOSE = os.environ.get("LOSE")
busy, other = [Writer(home, f"busy{i}") for i in range(4)], Writer(home, "other")
assert all(w.save(100) for w in busy) and other.save(8 * MB if LOSE else 100); time.sleep(3); member = home.keepers("other")[1]
for m in ms: m.rate(100)
saves, going = [0] * len(busy), True
def work(i, w):
    while going:
        if w.bytes > 4 * MB: w.log.begin_rewrite(); w.log.end_rewrite(); w.bytes = 0
        w.commit(3 * MB // 2); w.wait(None); saves[i] += 1
for i, w in enumerate(busy): threading.Thread(target=work, args=(i, w), daemon=True).start()
time.sleep(3); going = not CONTROL; saves[:] = [0] * len(busy)
if LOSE: member.power_off()
waited = other.save(100 if LOSE else 8 * MB, 45)
end(0 if waited else 1, (f"saved in {shown(waited)}" if waited else f"not saved in 45 s ({other.error})") + f". The others saved {saves} times meanwhile")
END
