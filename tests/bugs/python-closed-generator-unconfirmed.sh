#!/bin/bash
# Expected to fail: journal/bugs/python-closed-generator-unconfirmed.md
# Expected: a message is confirmed when its handler "closes in an orderly way" (api.md: Python), as it was in 0.3.0.
# Each consumer reads through a generator of its own, handles its message, breaks and leaves `with`. The program raises nothing.
# CONTROL=1: the generators have no `try`.
source "$(dirname "$0")/common.sh"; export PYTHONPATH=$PREFIX/python PYTHONDONTWRITEBYTECODE=1
init --machines 2 --workers 4; agents 2
cat >consumer.py <<'PY'
import hearsay, os, sys
def plain(w):
    for m in w: yield m.payload
def until_idle(w):
    try:
        while True: yield w.receive(20).payload
    except hearsay.TimedOut: return
def with_finally(w):
    try:
        for m in w: yield m.payload
    finally: pass
def consume(jobs):
    with hearsay.Worker("fleet.toml", "w1") as w:
        for job in jobs(w):
            print("done"); break
if os.environ.get("CONTROL"): consume(plain)
else: consume(globals()[sys.argv[1]])
PY
bad=()
for way in until_idle with_finally; do
  timeout 30 python3 consumer.py $way >out & timeout 30 "$H" send --from w0 --to w1 job >said 2>&1; code=$?
  wait $! && grep -q 'done' out && [ $code -le 1 ] || exit 99
  [ $code = 0 ] || { bad+=("$way"); cat said; }
done
echo "every job was done, with no error; not confirmed: ${bad[*]:-none}"; [ ${#bad[@]} = 0 ]
