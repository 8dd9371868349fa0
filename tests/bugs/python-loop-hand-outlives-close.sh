#!/bin/bash
# Expected to fail: journal/bugs/python-loop-hand-outlives-close.md
# Expected: a program of one thread that handles its last message and leaves `with` normally has it confirmed (P6, P13), as in 0.3.0.
# "generator": a task reads an async generator over the worker with `wait_for(anext(jobs), t)`. "callback": `loop.add_reader` on `fileno()` of a Worker.
# CONTROL=1: no `wait_for`; the callback itself closes.
source "$(dirname "$0")/common.sh"; export PYTHONPATH=$PREFIX/python PYTHONDONTWRITEBYTECODE=1
init --machines 2 --workers 4; agents 2
cat > consumer.py <<'PY'
import asyncio, os, sys, hearsay
CONTROL = os.environ.get("CONTROL")
async def decoded(w):
    async for message in w: yield message.payload.decode()
async def generator():
    async with hearsay.AsyncWorker("fleet.toml", "w1") as w:
        jobs = decoded(w)
        await (anext(jobs) if CONTROL else asyncio.wait_for(anext(jobs), 20)); print("done")
async def callback():
    loop = asyncio.get_running_loop(); stop = loop.create_future()
    with hearsay.Worker("fleet.toml", "w1") as w:
        def on_readable():
            if w.try_receive():
                print("done"); loop.remove_reader(w.fileno()); stop.set_result(None)
                if CONTROL: w.close()
        loop.add_reader(w.fileno(), on_readable); await stop
asyncio.run(globals()[sys.argv[1]]())
PY
bad=; for way in generator callback; do
  timeout 30 python3 consumer.py $way >out 2>err & timeout 30 "$H" send --from w0 --to w1 job >said 2>&1; code=$?; wait $! || { cat err; exit 99; }
  grep -q "done" out && [ $code -le 1 ] || { cat out err said; exit 99; }
  echo "$way: the job was done and the worker closed in order; the sender says:" $(cat said); [ $code = 0 ] || bad+=" $way"
done
echo "handled, but not 'delivered' in:${bad:- none}"; [ -z "$bad" ]
