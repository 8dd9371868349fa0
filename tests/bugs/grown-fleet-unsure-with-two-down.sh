#!/bin/bash
# Expected to fail: journal/bugs/grown-fleet-unsure-with-two-down.md
# Expected (S9 of 0.3.0): with any two of seven machines down, fetches are sure.
# The fleet began with three machines and grew to seven by `fleet add machine`, with no warning from any command. m0 and m1 go down.
# CONTROL=1: it began with seven.
. "$(dirname "$0")/common.sh"
cat > case.py <<'PY'
import os, shutil, signal, subprocess as sp, sys, time, json, threading
import hearsay
H, R, CONTROL = os.environ["H"], os.environ["R"], bool(os.environ.get("CONTROL")); T0 = time.monotonic(); AG = {}
def say(*a): print(f"{time.monotonic() - T0:6.2f}", *a, flush=True)
def end(code, *words): print(*words, flush=True); os._exit(code)  # The PID namespace ends the rest.
sys.excepthook = lambda *e: (sys.__excepthook__(*e), end(99, "the set-up failed"))
def sh(c): return sp.run(c, shell=True, check=True, stdout=sp.PIPE, text=True).stdout
def until(f, s=30):
    t = time.monotonic() + s
    while not f(): assert time.monotonic() < t, "timed out"; time.sleep(.05)
def init(n, workers, options="", h=H):
    open("hosts", "w").write("".join(f"127.0.0.1:{7400 + m}\n" for m in range(n)))
    sh(f"{h} init --hosts hosts --workers {workers} --run-dir {R} --state-dir {os.getcwd()}/state {options}")
def start(m, file="fleet.toml", h=H, wrap=[]): AG[m] = sp.Popen(wrap + [h, "agent", "-f", file, "-m", f"m{m}"], stderr=open(f"m{m}.log", "a"))
def stop(m, sig=9): AG[m].send_signal(sig); AG[m].wait()
def power_off(m): stop(m); shutil.rmtree(f"{R}/m{m}")
def safe(m, file="fleet.toml"): return sp.run([H, "status", "-f", file, "-m", f"m{m}", "--safe-to-stop"], capture_output=True).returncode == 0
def save(q, data, file="fleet.toml", t=15):
    with hearsay.Worker(file, f"w{q}", timeout=15) as w: w.wait_for_copies(w.publish(data), t)
def ask(m, q, file="fleet.toml", t=10):
    with hearsay.Observer(file, f"m{m}", timeout=10) as o:
        try: s = o.fetch(q, t)
        except hearsay.Error as e: return type(e).__name__
        return s.bytes[:40].decode(errors="replace") + (" (out_of_reach)" if s.out_of_reach else "") + (" (newer)" if s.newer.incarnation else "")
n = 7 if CONTROL else 3; init(n, n)
for m in range(n): start(m)
for m in range(n, 7): sh(f"cp fleet.toml old.toml; {H} fleet add machine m{m} 127.0.0.1:{7400 + m}; {H} fleet add worker w{m} --on m{m}; {H} fleet check --after old.toml"); start(m)
until(lambda: all(safe(m) for m in range(7)))
for q in range(7): save(q, b"saved")
stop(0); stop(1); time.sleep(15); got = [ask(5, q) for q in range(7)]
end(0, "with two of seven down, every answer was sure") if got == ["saved"] * 7 else end(1, f"with two of seven down, m5 gives {got[5]!r} even for its own worker, and {sum(g != 'saved' for g in got)} of 7 answers are not sure")
PY
H=$H R=$R PYTHONPATH=$PREFIX/python timeout 280 python3 case.py; rc=$?; [ $rc = 124 ] && exit 99; exit $rc
