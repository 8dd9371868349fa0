#!/bin/bash
# Expected to fail: journal/bugs/freshest-all-quadratic-for-worker.md
# Expected (K35, interface-times.md): `freshest_all` costs a coordinator that is a worker about what it costs an observer.
# A quiet fleet of 1,200 (N=...). Half are producers, and each has sent to three consumers on the next machine. The last worker asks, with no options.
# CONTROL=1: each producer's consumers are on different machines.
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
M, N, EXTRA = 8, int(os.environ.get("N", 1200)), 10
import random, resource; resource.setrlimit(resource.RLIMIT_NOFILE, (20000, 20000))
from concurrent.futures import ThreadPoolExecutor
small = "--worker-memory 12MiB --max-message-bytes 1KiB --max-state-bytes 1KiB".split()  # So that the fleet fits one host.
least = int(sp.run([H, "init", "-f", "x.toml", "--machines", str(M), "--workers", str(N), "--agent-memory", "32MiB", *small], capture_output=True, text=True).stderr.split()[-2])
fleet(M, N, "--agent-memory", f"{least + EXTRA}MiB", *small); list(ThreadPoolExecutor(16).map(start, range(N))); time.sleep(3); o = observer(1)
def drain():
    time.sleep(.7)
    for w in list(W.values()):
        while w.try_receive(): pass
for q in range(N // 2):
    for k in range(3): W[q].send(N // 2 // M * M + M + (q // M % 15 * 3 + k) * M + (q + 1 + (k if CONTROL else 0)) % M, b"x", 5)
drain(); time.sleep(3); W[N - 1].freshest_all(); time.sleep(2)
def cost(asker): t = time.thread_time(); asker.freshest_all(); return (time.thread_time() - t) * 1e3
a, b = (min(cost(asker) for _ in range(7)) for asker in (o, W[N - 1]))
end(int(b > 5 * a), f"{N} workers: freshest_all takes {a:.1f} ms of CPU for an observer, and {b:.1f} ms for a worker")
PY
timeout ${LIMIT:-120} python3 -u case.py; rc=$?; [ $rc = 124 ] && exit 99; exit $rc
