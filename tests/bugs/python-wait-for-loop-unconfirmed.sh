#!/bin/bash
# Expected to fail: journal/bugs/python-wait-for-loop-unconfirmed.md
# api.md: under AUTOMATIC a message is confirmed when its handler "closes in an orderly way".
# Two ordinary programs in which no exception is ever raised, and no `except` could catch one of the handler's: a polling loop with `wait_for`, and a retry loop round the worker's `with`.
# Expected: the last message is `delivered`. CONTROL=1: the worker's own timeout in place of `wait_for`, and `for message in worker` in the retry loop.
. "$(dirname "$0")/common.sh"
export PYTHONPATH=$PREFIX/python PYTHONDONTWRITEBYTECODE=1
# The library reads the bytecode, so the lines that do not belong to this run are left out.
program() { cat head.py; grep -v "# $([ -n "$CONTROL" ] && echo trigger || echo control)$"; }
cat > head.py <<'E'
import asyncio, contextlib, functools, itertools, os, signal, time, hearsay
def handle(message, trouble=None):
    if message.id.number == 3 and trouble == "error": raise ValueError
    if message.id.number == 3 and trouble == "ctrl-c": os.kill(os.getpid(), signal.SIGINT); time.sleep(5)
    print(message.id.number, flush=True)
E
program > wait_for.py <<'E'
async def main(stop=False):
    async with hearsay.AsyncWorker("fleet.toml", "w1") as worker:
        while not stop:
            try: message = await asyncio.wait_for(worker.receive(), 5)  # trigger
            try: message = await worker.receive(5)  # control
            except (TimeoutError, hearsay.TimedOut): continue
            handle(message); stop = message.id.number == 3
asyncio.run(main())
E
program > retry.py <<'E'
stop = False
while True:
    try:
        with hearsay.Worker("fleet.toml", "w1") as worker:
            while not stop:  # trigger
                message = worker.receive()  # trigger
            for message in worker:  # control
                handle(message); stop = message.id.number == 3
                if stop: break  # control
        break
    except hearsay.Evicted: pass
E
cat > sender.py <<'E'
import contextlib, subprocess, sys, hearsay
HANDLED, seen = True, {}
for case in sys.argv[1:]:
    with contextlib.suppress(hearsay.Undelivered), hearsay.Worker("fleet.toml", "w0") as worker:
        for _ in range(3): worker.send(1, b"x")
        run = subprocess.run([sys.executable, case + ".py"], stdout=subprocess.PIPE, text=True, timeout=20)
        if run.returncode or run.stdout.split() != ["1", "2", "3"][:2 + HANDLED]: sys.exit(99)
    seen[case], = [one.fate.name.lower() for one in worker.outcomes() if one.last.number == 3 and one.last.incarnation == worker.incarnation]
print("the last message was", "handled," if HANDLED else "cut short,", "and its sender is told:", seen)
sys.exit(any((fate == "delivered") != HANDLED for fate in seen.values()))
E
init --machines 2 --workers 2; agents 2; timeout 90 ${PYTHON:-/usr/bin/python3} sender.py wait_for retry
