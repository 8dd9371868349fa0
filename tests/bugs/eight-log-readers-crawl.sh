#!/bin/bash
# Promise (docs/reference/logs.md): any worker or observer can read a log, a handle may have 8 open, and logs move at "about three quarters of the link's
# rate". docs/promises.md 7: overload costs time, and each gets a share.
# Steps: five healthy machines on links of 100 Mbit/s. On one that keeps no copy, eight `hearsay log read` each read a log of 10 MiB, which takes the link
# 7 s. After a minute they have about a sixth of it, and the machine has pulled 700 MiB. CONTROL=1 reads the same logs four at a time.
# Cause (read): there are four desks. LogReader::is_turn_over ends a turn once it is 200 ms old and has copied one batch of 16 pages, and the first answer
# takes longer than that. The other 240 pages that it has asked for are thrown away, and LogDesks::take drops up to 4 MiB that were pulled ahead. None of
# those pulls is withdrawn, so they fill the link, and the next reader's first answer is late in its turn.
# Not in CI: it takes a minute or more.
. "$(dirname "$(realpath "$0")")/common.sh"
PREFIX=$PREFIX HERE=$HERE R=$R PYTHONPATH=$HERE PYTHONDONTWRITEBYTECODE=1 python3 - <<'END'
from logs_kit import *
ms = found(5); home = ms[0]; names = [f"log{i}" for i in range(8)]
writers = [Writer(home, name) for name in names]; assert all(w.save(10 * MB) for w in writers); time.sleep(3)
keepers = [m for name in names for m in home.keepers(name)]; far = next(m for m in ms if m not in keepers)
for m in ms: m.rate(100)
began = time.time()
for some in [names[:4], names[4:]] if CONTROL else [names]:
    readers = [spawn(f"{H} log read {name} --timeout 10min --raw -f {far.run} >{name}.out") for name in some]
    done = until(lambda: all(r.poll() is not None for r in readers), 60, False)
assert not any(r.poll() for r in readers)
got = sum(os.path.getsize(name + ".out") for name in names) >> 20
end(0 if done else 1, f"after {time.time() - began:.0f} s the readers have {got} of 80 MiB, for which their machine has pulled {far.metric('log_bytes_pulled') >> 20} MiB")
END
