#!/bin/bash
# Expected to fail: journal/bugs/expired-unsent-teaches-nothing.md
# Expected (K34; api.md, "Messages that expire"): the knowledge of a message that expires arrives all the same.
# w0 knows of w2, and sends w1 a message that expires during a cut of 2.5 s, well within the timeout. CONTROL=1: w1 is only not reading.
. "$(dirname "$0")/common.sh"
cat > case.py <<'PY'
import os, shutil, signal, subprocess as sp, sys, time, json, threading
import hearsay
H, CONTROL = os.environ["H"], bool(os.environ.get("CONTROL")); T0 = time.monotonic(); NS, AG = {}, {}
def say(*a): print(f"{time.monotonic() - T0:6.2f}", *a, flush=True)
def end(code, *words): print(*words, flush=True); os._exit(code)  # The PID namespace ends the rest.
sys.excepthook = lambda *e: (sys.__excepthook__(*e), end(99, "the set-up failed"))
def sh(c): return sp.run(c, shell=True, check=True, stdout=sp.PIPE, text=True).stdout
def until(f, s=20):
    t = time.monotonic() + s
    while not f(): assert time.monotonic() < t, "timed out"; time.sleep(.01)
def fleet(n, workers, options=""):
    """n machines, each in a network namespace of its own, on one bridge."""
    sh("ip link add br0 type bridge; ip link set br0 up")
    for m in range(n): NS[m] = sp.Popen(["unshare", "-n", "sleep", "3000"])
    time.sleep(.3)
    for m in range(n): sh(f"ip link add v{m} type veth peer name e netns {NS[m].pid}; ip link set v{m} master br0 up; nsenter -n -t {NS[m].pid} sh -c 'ip link set lo up; ip addr add 10.7.0.{m+1}/24 dev e; ip link set e up'")
    open("hosts", "w").write("".join(f"10.7.0.{m+1}\n" for m in range(n)))
    sh(f"{H} init --hosts hosts --workers {workers} --run-dir {os.environ['R']} --state-dir {os.getcwd()}/state {options}")
def start(m, file="fleet.toml"): AG[m] = sp.Popen(["nsenter", "-n", "-t", str(NS[m].pid), H, "agent", "-f", file, "-m", f"m{m}"], stderr=open(f"m{m}.log", "a"))
def kill(m): AG[m].kill(); AG[m].wait()
def cut(m): sh(f"ip link set v{m} nomaster")
def heal(m): sh(f"ip link set v{m} master br0")
def observer(m): return hearsay.Observer("fleet.toml", f"m{m}")
def metrics(m):
    with observer(m) as o: return {x.name: x.value for x in o.status().metrics} if not isinstance(o.status().metrics, dict) else o.status().metrics
fleet(3, 3)
for m in range(3): start(m)
a, b, c = [hearsay.Worker("fleet.toml", f"w{i}") for i in range(3)]; time.sleep(2)
def idle(s):
    for _ in range(int(s * 20)): a.stats(); b.stats(); c.stats(); time.sleep(.05)
c.send(0, b"x"); a.receive(5); known = a.knows(2)
if not CONTROL: cut(1)
idle(1.5); a.send(1, b"y", expires=.3); idle(1); heal(1); idle(6)
fates = [o.fate.name for o in a.outcomes()]; assert fates == ["NOT_DELIVERED"], fates
end(1 if b.knows(2) < known else 0, f"the message expired; its sender knew {tuple(known)} of w2, and 6 s later its receiver knows {tuple(b.knows(2))}")
PY
H=$H R=$R PYTHONPATH=$PREFIX/python timeout 280 python3 case.py; rc=$?; [ $rc = 124 ] && exit 99; exit $rc
