#!/bin/bash
# Expected to fail: journal/bugs/large-fleet-exclude-never-reliable.md
# Expected (K2, K17, K27): in a calm fleet, a worker that asks `freshest` with one other excluded gets a reliable answer, if it keeps asking.
# 2,000 workers have gossiped, and are quiet. w0 gives its last event to w8, which passes it to w16 and w24 (all on w0's machine). Each of the three asks, and excludes one of the other two.
# CONTROL=1: 400 workers, whose rows all fit.
source "$(dirname "$0")/common.sh"; export PYTHONPATH=$PREFIX/python PYTHONDONTWRITEBYTECODE=1 H R
cat > case.py <<'PY'
import hearsay, os, subprocess as sp, sys, threading, time
H, CONTROL = os.environ["H"], bool(os.environ.get("CONTROL")); W, AG = {}, {}; LOCK = threading.Lock()
def end(code, *words): print(*words, flush=True); os._exit(code)  # The PID namespace ends the rest.
sys.excepthook = lambda *e: (sys.__excepthook__(*e), end(99, "the set-up failed"))
def cli(*words): return sp.run([H, *map(str, words)], check=True, stdout=sp.PIPE, text=True).stdout
def agent(m): AG[m] = sp.Popen([H, "agent", "-m", f"m{m}"], stderr=open(f"m{m}.log", "a"))
def fleet(machines, workers, *options):
    """Worker i is on machine i % machines. Those in W show life all the time."""
    cli("init", "--run-dir", os.environ["R"], "--machines", machines, "--workers", workers, *options)
    for m in range(machines): agent(m)
    def beat():
        while True:
            with LOCK: [w.stats() for w in W.values()]
            time.sleep(.04)
    threading.Thread(target=beat, daemon=True).start()
def start(*ids):
    for i in ids:
        w = hearsay.Worker("fleet.toml", f"w{i}", timeout=20)
        with LOCK: W[i] = w
def take(i):
    with LOCK: return W.pop(i)
def crash(i): take(i).abandon()
def tell(a, *peers):
    for b in peers: W[a].send(b, b"x", 5); W[b].receive(5); W[b].try_receive()
def observer(m): return hearsay.Observer("fleet.toml", f"m{m}")
def show(f): return f"reliable={f.coverage.reliable} holders={[(h.worker, h.stamp.event) for h in f.holders]} readers={[(h.worker, h.send_count) for h in f.readers]} lost={f.lost_reader and f.lost_reader.worker}"
import itertools
M, N, EXTRA = 8, 400 if CONTROL else int(os.environ.get("N", 2000)), int(os.environ.get("EXTRA", 200))
import random, resource; resource.setrlimit(resource.RLIMIT_NOFILE, (20000, 20000))
from concurrent.futures import ThreadPoolExecutor
small = "--worker-memory 12MiB --max-message-bytes 1KiB --max-state-bytes 1KiB".split()  # So that the fleet fits one host.
least = int(sp.run([H, "init", "-f", "x.toml", "--machines", str(M), "--workers", str(N), "--agent-memory", "32MiB", *small], capture_output=True, text=True).stderr.split()[-2])
fleet(M, N, "--agent-memory", f"{least + EXTRA}MiB", *small); list(ThreadPoolExecutor(16).map(start, range(N))); time.sleep(3); o = observer(1)
def drain():
    time.sleep(.7)
    for w in list(W.values()):
        while w.try_receive(): pass
for _ in range(12):
    for i in range(N): W[i].send((i + random.randrange(1, N)) % N, b"x", 5)
    drain()
time.sleep(4); W[0].tick(); tell(0, 8); tell(8, 16, 24); time.sleep(3); never = set(itertools.permutations((8, 16, 24), 2))
for _ in range(40):
    for a, b in list(never):
        f = W[a].freshest(0, exclude=[b])
        if f.coverage.reliable and f.holders[0].stamp == W[8].knows(0): never.remove((a, b))
        else: last = show(f)
    time.sleep(.5)
    if not never: end(0, "every question got a reliable, right answer")
ages = [W[8].knows(p, 0).age for p in range(N)]
end(1, f"no reliable, right answer in 20 s for (asker, excluded) {sorted(never)}; {sum(a is not None and a < 2 for a in ages)} of {N} rows are fresh;", last)
PY
timeout ${LIMIT:-120} python3 -u case.py; rc=$?; [ $rc = 124 ] && exit 99; exit $rc
