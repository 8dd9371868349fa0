#!/bin/bash
# Promises 7 and 8 (I4, I14, S4: no backlog delays a fetch; S6: the obstacle is named, with a cure). The recorded runs' failure, whole:
# with more peers, a machine that is behind saves nothing and gives no sure answer to `resume` for as long as the load lasts, 30 s and more.
# Its own messages still arrive in 0.2 s, every witness runs, and no message fails. The error blames the witnesses, and advises
# `fleet write-off` or `fleet recover`.
#
# Steps: as behind-machine-starves-saves.sh, with 60 real machines. No `resume` and no save may take over 20 s.
# CONTROL=1 has the same stalls and a tenth of the messages. It needs eight cores and 9 GB.
#
# Cause: as there. The more peers share the spare reassembly memory, the smaller each one's allowance, and the longer the runs that are
# queued in its small lane take to leave. Once that is over `answer_timeout` (4 s), `Lookups::judge` ends each lookup as unsure, `resume`
# begins another, and the answers to the last are thrown away. (That last step was read, not traced.)
# Not in CI: it needs several cores, and gigabytes of memory.
. "$(dirname "$0")/common.sh"
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH=$HERE python3 - "$PREFIX" <<'END'
import os, sys, scale_kit
part = 10 if os.environ.get("CONTROL") else 1
result = scale_kit.run(sys.argv[1], machines=60, each=10, starved_each=16, rate=50, into=40000 // part, out=8000 // part, hot=30,
                       share=os.environ.get("SHARE", 6), seconds=40, drain=10, probes=1, publish=4096, large=2000, resolution="100ms",
                       agent=os.environ.get("AGENT_PROGRAM", ""))
print(result.summary())
longest = {event: max(one["took"] for one in result.times(event)) for event in ("save", "log", "resume")}
own = result.wait("out", result.stalled, 0.5)
if own > 1000 or result.wait("others", result.stalled) > 500: scale_kit.give_up("the host has too little CPU")
print(f"longest on the starved machine, s: {longest}; its own messages' median: {own} ms; taken in a second: "
      f"{result.total('in', 'arrived', result.stalled) // 40}; failed: {result.failed()}; no outcome 10 s after the load: {result.samples[-1]['open']}")
sys.exit(max(longest.values()) > 20)
END
