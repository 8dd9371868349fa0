#!/bin/bash
# Expected to fail: journal/bugs/python-returned-pool-job-unconfirmed.md
# Expected: a handler is "one job of a pool", and once it has returned, "any other's next receive or `close`" confirms its message (P13; api.md: Python).
# A job handles a message and returns, and the worker closes while the pool still has its idle thread.
# CONTROL=1: the pool is shut down first.
source "$(dirname "$0")/common.sh"; export PYTHONPATH=$PREFIX/python PYTHONDONTWRITEBYTECODE=1
init --machines 2 --workers 4; agents 2
cat > consumer.py <<'PY'
import asyncio, os, sys, hearsay
from concurrent.futures import ThreadPoolExecutor
CONTROL = os.environ.get("CONTROL")
def job(w): w.receive(); print("done")
async def main():
    with hearsay.Worker("fleet.toml", "w1") as w:
        await asyncio.to_thread(job, w)
        if CONTROL: await asyncio.get_running_loop().shutdown_default_executor()
        w.try_receive()
if sys.argv[1] == "to_thread": asyncio.run(main())
else:
    with ThreadPoolExecutor(4) as pool, hearsay.Worker("fleet.toml", "w1") as w:
        pool.submit(job, w).result()
        if CONTROL: pool.shutdown()
        w.try_receive()
PY
bad=; for way in pool to_thread; do
  timeout 30 python3 consumer.py $way >out 2>err & timeout 30 "$H" send --from w0 --to w1 job >said 2>&1; code=$?; wait $! || { cat err; exit 99; }
  grep -q "done" out && [ $code -le 1 ] || { cat out err said; exit 99; }
  echo "$way: the job was done and the worker closed in order; the sender says:" $(cat said); [ $code = 0 ] || bad+=" $way"
done
echo "handled, but not 'delivered' in:${bad:- none}"; [ -z "$bad" ]
