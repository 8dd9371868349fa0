#!/bin/bash
# Promise 7 and 8 (I4, I14, S3, S4: no backlog delays a fetch). On a machine that is behind with its incoming messages, saves take 8 to 17 s,
# log commits 5 to 10 and `resume` 3 to 4, though its agent takes 6 to 30 turns a second, and its own messages arrive in 0.3 s.
#
# Steps: 27 real machines. One is stopped, agent and workers together, for 10 to 300 ms at a time, and is sent more than it can take.
# Its 16 workers publish 4 KB a second, one more commits to a log and one calls `resume`. The longest save must take under 5 s.
# CONTROL=1 has the same stalls and a tenth of the messages. It needs four cores and 6 GB.
#
# Cause (traced): receipts and answers share the small lane with messages, and `SendStream::has_credit` (sessions/send_stream.hpp) is
# meant to keep that queue short. But `credit()` is the least of the window and the receiver's credit, and leaves out its *allowance*.
# This receiver's backlog of arrivals is mostly empty, so it gives no credit; its spare reassembly memory is full, so its allowance falls to as
# little as 4 KiB. Each keeper's lane to it then holds 0.5 to 0.9 MB of runs that cannot leave, and receipts queue behind them for 2 to 7 s.
# Past 2 s, late-receipts-stop-all-saving.sh sets in, and no further copy is sent. Past 4 s (`answer_timeout`), no fetch can be sure.
# Not in CI: it needs several cores, and gigabytes of memory.
. "$(dirname "$0")/common.sh"
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH=$HERE python3 - "$PREFIX" <<'END'
import os, sys, scale_kit
part, share = 10 if os.environ.get("CONTROL") else 1, int(os.environ.get("SHARE", 5))
for _ in range(3):
    result = scale_kit.run(sys.argv[1], machines=27, each=16, starved_each=16, rate=100, into=25000 // part, out=10000 // part, hot=30, share=share,
                           seconds=24, drain=10, probes=1, publish=4096, large=5000, resolution="100ms", agent=os.environ.get("AGENT_PROGRAM", ""))
    print(result.summary())
    longest = {event: max(one["took"] for one in result.times(event)) for event in ("save", "log", "resume")}
    elsewhere, own, incoming = max(one["took"] for one in result.times("save", False)), result.wait("out", result.stalled, 0.5), result.wait("in", result.stalled)
    print(f"longest on the starved machine, s: {longest}; the longest save on m0: {elsewhere}; its own messages' median: {own} ms")
    if own > 1000: share += 1                       # It hardly ran.
    elif part == 1 and incoming < 2000: share -= 1  # It was not behind.
    else: sys.exit(longest["save"] > 5)
sys.exit(99)
END
