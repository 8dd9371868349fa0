#!/bin/bash
# Expected to fail: journal/bugs/full-run-dir-forgets-gaps.md
# Expected (promise 4): an orderly restart of the receiver's agent within the timeout changes no outcome. Old gaps turn `unknown` only
# if that machine is lost, its agent is killed or its disk is damaged.
# A sender is 15,000 gaps behind. The receiver's run folder, a tmpfs of this script, is filled by another file. Its agent is restarted in order.
# CONTROL=1: the run folder is not filled.
. "$(dirname "$0")/common.sh"
mkdir "$R/m0"; mount -t tmpfs -o size=400M,mode=700 run "$R/m0" || exit 99; AT_EXIT="umount -l $R/m0"
cat > case.py <<'PY'
import os, random, shutil, signal, subprocess as sp, sys, time, json, threading, struct, collections
import hearsay
H, R, CONTROL = os.environ["H"], os.environ["R"], bool(os.environ.get("CONTROL")); AG = {}; T0 = time.monotonic()
def say(*a): print(f"{time.monotonic() - T0:6.2f}", *a, flush=True)
def end(code, *words): print(*words, flush=True); os._exit(code)  # The PID namespace ends the rest.
sys.excepthook = lambda *e: (sys.__excepthook__(*e), end(99, "the set-up failed"))
def sh(c): return sp.run(c, shell=True, check=True, stdout=sp.PIPE, text=True).stdout
def start(m, file="fleet.toml"): AG[m] = sp.Popen([H, "agent", "-f", file, "-m", f"m{m}"], stderr=open(f"m{m}.log", "a"))
def stop(m, sig=15): AG[m].send_signal(sig); AG[m].wait()
def fleet(n, w, options=""):
    sh(f"{H} init --machines {n} --workers {w} --run-dir {R} {options}")
    for m in range(n): start(m)
def worker(q, **k): return hearsay.Worker("fleet.toml", f"w{q}", timeout=20, **k)
def drain(w, quiet=1.5):
    got = []
    try:
        while True: got.append(w.receive(quiet).id)
    except hearsay.TimedOut: return got
N = 15000; fleet(3, 6); rd = worker(0); w = worker(1); time.sleep(1)
for i in range(N): w.send(0, b"live"); w.send(0, b"brief", expires=.3)
time.sleep(1.5); got = {i.number for i in drain(rd)}; assert len(got) == N
if not CONTROL: sp.run(f"cat /dev/zero > {R}/m0/filler", shell=True, capture_output=True)
stop(0); sh(f"rm -f {R}/m0/filler"); start(0)
told = collections.Counter(); last = time.monotonic()
while time.monotonic() - last < 4:
    for o in w.outcomes():
        last = time.monotonic()
        for n in range(o.first.number, o.last.number + 1): told[n in got, o.fate.name] += 1
if told == {(False, "NOT_DELIVERED"): N, (True, "DELIVERED"): N}: end(0, "every outcome was exact")
end(1, f"{told[True, 'UNKNOWN']} confirmed and {told[False, 'UNKNOWN']} expired messages ended unknown")
PY
H=$H R=$R PYTHONPATH=$PREFIX/python timeout 120 python3 case.py; rc=$?; [ $rc = 124 ] && exit 99; exit $rc
