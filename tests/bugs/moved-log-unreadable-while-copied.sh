#!/bin/bash
# Promise (docs/reference/state.md): "A fetch is sure if the whole replica set answers ... Other machines do not matter", and "no backlog delays that".
# Steps: five healthy machines. A worker with a saved log of 150 MiB closes, opens on a machine outside its set, reads the log, and commits a byte. That
# machine's link has 50 Mbit/s from then on, so its own copy takes 25 s. Meanwhile nobody can read the log, which is whole on three fast machines:
# `snapshot --out` exits with 4 and lacks it, and `log read` times out with the advice to write machines off. CONTROL=1 leaves out the commit.
# Cause (read): the new machine's head waits at its gate until it has pulled the whole log. StateAnswers::read tells of it as `newer`, and
# LogReader::try_open takes any `newer` for `set_out_of_reach`, though every member has answered and so shown that it is not saved.
# Not in CI: moved-worker-hides-its-saved-log.sh has its cause.
. "$(dirname "$(realpath "$0")")/common.sh"
PREFIX=$PREFIX HERE=$HERE R=$R PYTHONPATH=$HERE PYTHONDONTWRITEBYTECODE=1 python3 - <<'END'
from logs_kit import *
ms = found(5); old = Writer(ms[0], "log"); assert old.save(150 * MB); time.sleep(3); members = ms[0].keepers("log"); old.worker.close()
new = next(m for m in ms if m not in members); w = Writer(new, "log"); new.rate(50); assert new.metric("log_bytes_synced") < 30 * MB
if not CONTROL: w.commit(1)
time.sleep(1); backup = members[1].cli("snapshot --out backup", False); read = members[1].cli("log read log --raw >/dev/null", False)
end(1 if backup.returncode or read.returncode else 0, f"the backup exited with {backup.returncode}, and the read with {read.returncode}. {read.stderr.strip()}")
END
