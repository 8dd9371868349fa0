#!/bin/bash
# Promise (docs/promises.md 9; docs/reference/state.md): after `fleet move worker --force`, the successor's start "takes most of the witnesses and one member
# of the replica set, and the next save three machines", even if the old machine still runs. docs/reference/operations.md: a failing disk is replaced.
# Steps: five machines on links of 100 Mbit/s. A worker has a saved log, commits 20 MiB more, and goes on appending. Its machine's disk hangs (no sync
# returns) while the others are copying that commit. Its agent runs on. The operator moves the worker with `--force`. The successor can neither read its
# log nor save, and nor can anyone else read it, though the last saved commit is whole on two healthy machines. That lasts until the sick agent is killed.
# CONTROL=1 lets the commit be saved before the disk hangs. Needs libfuse3-dev.
# Cause (read): Store::is_available is true for a head that is in memory, whether or not its pages can be read. So Lookups gives the unsaved commit to
# every reader, and SetChanges makes it a goal of every change of set. PageAnswers::answer refuses its pages as `unable`, which PagePulls ends as
# `out_of_reach`, and both try again for ever.
# Not in CI: it takes a minute or more.
. "$(dirname "$(realpath "$0")")/common.sh"
PREFIX=$PREFIX HERE=$HERE R=$R PYTHONPATH=$HERE PYTHONDONTWRITEBYTECODE=1 python3 - <<'END'
from logs_kit import *
ms = found(5, kind=SlowMachine); home = ms[0]; old = Writer(home, "log"); assert old.save(1000); time.sleep(3)
members = home.keepers("log"); new = next(m for m in ms if m not in members)
for m in ms: m.rate(100)
old.commit(20 * MB); time.sleep(0.5)
if CONTROL: assert old.wait(30) is not None
home.sync_takes(-1); old.commit(100); time.sleep(3)
sh(f"{H} fleet move worker log --to {new.name} --force -f fleet.toml")
worker, began, failure = new.worker("log", timeout=30), time.time(), None
while time.time() - began < 60:
    try:
        log = worker.open_log(45); size = sum(map(len, log)); log.append(b"more", 10); worker.wait_for_copies(log.commit(), 45)
        assert size >= (20 * MB if CONTROL else 1000); end(0, f"the successor read {size} bytes and saved, {time.time() - began:.1f} s after it opened")
    except (hearsay.TimedOut, hearsay.Io) as error: failure = error; worker.close(); worker = new.worker("log", timeout=30)
end(1, f"{time.time() - began:.0f} s after the forced move, the successor is still without its state: {failure!r}")
END
