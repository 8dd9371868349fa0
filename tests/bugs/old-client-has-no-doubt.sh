#!/bin/bash
# Beside the new agent, a program of 0b717b7d gets answers that are not `reliable` and whose `doubt` is `none`.
# Promises: A1 ("right, or not `reliable` with a `doubt`"); answers.hpp ("If false, `doubt` says why"); running.md lets workers keep the old library.
# Rank: 3. A program that tests or logs `doubt` is misled; one that tests `reliable` is safe.
# Steps: three new agents with a silence_threshold of 500 ms. An observer of 0b717b7d polls coverage() on m0, while m2's agent is paused for 400 ms.
# Cause (read): Roster::tick now sets Pulse::has_later_doubt. 0b717b7d's Pulse::is_reliable heeds that, but its Pulse::doubt does not.
# CONTROL=1 leaves out the pauses. Needs OLD_PREFIX (0b717b7d).
# Not in CI: it needs the last release.
. "$(dirname "$0")/common.sh"
[ -n "$OLD_PREFIX" ] || { echo "OLD_PREFIX is not set"; exit 77; }
init --machines 3 --workers 3 --silence-threshold 500ms; agents 3
M2=${AGENT[m2]} PYTHONDONTWRITEBYTECODE=1 PYTHONPATH=$OLD_PREFIX/python timeout 60 python3 - <<'PY'
import os, sys, time, hearsay
sys.excepthook = lambda *e: (sys.__excepthook__(*e), print("the set-up failed", flush=True), os._exit(99))
o = hearsay.Observer("fleet.toml", "m0"); time.sleep(2); bad = 0; assert o.coverage().reliable
for _ in range(5):
    for signal, span in (19, .4), (18, .6):
        if not os.environ.get("CONTROL"): os.kill(int(os.environ["M2"]), signal)
        until = time.monotonic() + span
        while time.monotonic() < until: c = o.coverage(); bad += not c.reliable and c.doubt == hearsay.Doubt.NONE; time.sleep(.002)
print(bad, "answers were unreliable with the doubt `none`"); sys.exit(bad > 0)
PY
