#!/bin/bash
# Promise (docs/reference/operations.md: a disk with room for "four versions of each state, and twice `log_quota` for each log" is enough;
# docs/internals/formats/log.md: a file that no head names goes).
# Steps: three healthy machines whose syncs take 10 ms, with `max_state_bytes` of 1 MiB. 68 workers have published 1 MiB in each of four incarnations, and
# one publishes without pause. Another keeps a log of 20 MiB under a quota of 64, and rewrites it 30 times. Each disk has 200 MiB for logs. On their
# machine no dead file is deleted, so its disk fills, and the log is never saved again. CONTROL=1 has 50 such workers. Needs libfuse3-dev.
# Cause (read): once `copies` has over Inventory::kBlocks (256 MiB), Store::release makes a blanking due for every version that is replaced. So
# `is_blanking` is always true beside a busy publisher, and LogRemoval::tick, which waits for a moment when it is false, removes nothing.
# Not in CI: it takes a minute or more.
. "$(dirname "$(realpath "$0")")/common.sh"
PREFIX=$PREFIX HERE=$HERE R=$R PYTHONPATH=$HERE PYTHONDONTWRITEBYTECODE=1 python3 - <<'END'
from logs_kit import *
ms = found(3, 'max_state_bytes = "1 MiB"\nagent_memory = "1 GiB"\nlog_quota = "64 MiB"', SlowMachine); count = 50 if CONTROL else 68
for incarnation in range(4):
    for i in range(count):
        with ms[i % 3].worker(f"state{i}") as one: one.wait_for_copies(one.publish(b"x" * MB), 60)
for m in ms: m.sync_takes(10); sh(f"mount -o remount,size={256 + 200 + os.path.getsize(m.back + '/copies') // MB}m {m.back}")
busy, w = ms[0].worker("busy"), Writer(ms[0], "log")
def publish():
    while True: busy.publish(b"x"); time.sleep(0.002)
threading.Thread(target=publish, daemon=True).start()
for rewrites in range(30):
    w.log.begin_rewrite(); w.log.end_rewrite()
    try: assert w.save(20 * MB, 60), w.error
    except (hearsay.TimedOut, AssertionError) as error:
        end(1, f"rewrite {rewrites + 1} was not saved in 60 s ({error}). Log files take {[m.metric('log_file_bytes') >> 20 for m in ms]} MiB")
end(0, f"30 rewrites were saved, and log files take {[m.metric('log_file_bytes') >> 20 for m in ms]} MiB")
END
