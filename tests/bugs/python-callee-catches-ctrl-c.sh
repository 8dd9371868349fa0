#!/bin/bash
# Expected to fail: journal/bugs/python-callee-catches-ctrl-c.md
# Expected: a message whose work Ctrl-C cut short is not `delivered`. The handling function catches that itself, and the program then drains its queue.
# CONTROL=1: the loop catches it.
. "$(dirname "$0")/common.sh"
export PYTHONPATH=$PREFIX/python PYTHONDONTWRITEBYTECODE=1
INNER=KeyboardInterrupt OUTER=OSError; [ -z "$CONTROL" ] || { INNER=OSError OUTER=KeyboardInterrupt; }
init --machines 1 --workers 2; agents 1
cat > consumer.py <<PY
import signal, hearsay
signal.signal(signal.SIGINT, signal.default_int_handler)
def process(message):
    try: signal.raise_signal(signal.SIGINT); print("handled")
    except $INNER: pass
with hearsay.Worker("fleet.toml", "w1") as worker:
    try:
        while process(worker.receive()): pass
    except $OUTER: pass
    worker.stop_receiving()
    for message in worker: pass
PY
timeout 30 python3 consumer.py >out 2>&1 & timeout 30 "$H" send --from w0 --to w1 job >said 2>&1; code=$?
wait $! && [ ! -s out ] && [ $code -le 1 ] || { cat out said; exit 99; }
echo "the work was cut short, and the sender says: $(head -1 said)"; [ $code != 0 ]
