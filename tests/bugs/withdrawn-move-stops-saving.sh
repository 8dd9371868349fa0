#!/bin/bash
# Expected to fail: journal/bugs/withdrawn-move-stops-saving.md
# Expected (S15, S16): with every machine up and one fleet file on all, a worker saves, or something says why it cannot.
# A file that moves w0 reaches only m4, which is neither its old home nor its new one. m4 is restarted with the old file, and then every agent in turn.
# CONTROL=1: m4's file is never changed.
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
init(5, 5); sh("cp fleet.toml m4.toml")
for m in range(5): start(m, "m4.toml" if m == 4 else "fleet.toml")
until(lambda: all(safe(m) for m in range(5))); save(0, b"a")
if not CONTROL: sh(f"{H} fleet move worker w0 --to m1 -f m4.toml")
time.sleep(2); stop(4, 15); start(4); time.sleep(3)
for m in range(5): stop(m, 15); start(m); time.sleep(1); until(lambda: safe(m))
try: save(0, b"b", t=15); end(0, "w0 saved")
except hearsay.Error: pass
logged = sh("cat m*.log | grep -i -c -E 'w0|moved' || true").strip()
sh(f"{H} fleet move worker w0 --to m1; {H} fleet move worker w0 --to m0"); time.sleep(2); save(0, b"c"); say("it saves again once it is moved away and back")
end(1, f"every machine has the same file and has restarted, yet w0 could not save in 15 s; {logged} lines of the logs mention it")
PY
H=$H R=$R PYTHONPATH=$PREFIX/python timeout 280 python3 case.py; rc=$?; [ $rc = 124 ] && exit 99; exit $rc
