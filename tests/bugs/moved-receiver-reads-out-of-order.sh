#!/bin/bash
# Expected to fail: journal/bugs/moved-receiver-reads-out-of-order.md
# A receiver with one unread message is moved while open, because its machine is cut off (or with DOWN=1, while only its agent is stopped).
# Expected: the channel delivers in order, so message 1 is never handed over after message 2. CONTROL=1 leaves out the cut.
source "$(dirname "$0")/common.sh"
export H R PREFIX; PYTHONDONTWRITEBYTECODE=1 PYTHONPATH=$PREFIX/python timeout ${LIMIT:-100} python3 - "${@:2}" <<'EOF'
import multiprocessing, os, shutil, signal, subprocess, sys, threading, time
import hearsay
H, R, CONTROL = os.environ["H"], os.environ["R"], bool(os.environ.get("CONTROL"))
children = []
def end(code, *words):
    print(*words, flush=True)
    for child in children: child.kill()
    os._exit(code)
sys.excepthook = lambda *error: (sys.__excepthook__(*error), end(99, "the set-up failed"))
signal.signal(signal.SIGTERM, lambda *_: end(99, "timed out"))
def cli(*words, **more): return subprocess.run([H, *map(str, words)], capture_output=True, text=True, timeout=30, **more)
def agent(name, wrap=(), fleet="fleet.toml"):
    children.append(subprocess.Popen([*wrap, H, "agent", "-f", fleet, "-m", name], stderr=open(name + ".log", "a"))); return children[-1]
def serve(name, fleet, pipe, options):
    signal.signal(signal.SIGTERM, signal.SIG_DFL); children.clear()
    w = hearsay.Worker(fleet, name, timeout=20, **options); got = []; names = dict(w=w, got=got, hearsay=hearsay, time=time, reading=True)
    def read():
        try:
            while True:
                try: got.append(w.receive(0.05)) if names["reading"] else (w.coverage(), time.sleep(0.02))
                except hearsay.TimedOut: pass
                if "confirm" not in options and w.has_unsettled(): w.confirm(got[-1])
        except hearsay.Error: pass
    threading.Thread(target=read, daemon=True).start(); pipe.send(w.incarnation)
    while True:
        try: pipe.send(eval(pipe.recv(), names))
        except hearsay.Error as error: pipe.send(repr(error))
class Process:
    """A worker in a process of its own, which receives all the time. Calling it evaluates an expression there, with the worker as w."""
    def __init__(self, name, fleet="fleet.toml", **options):
        self.pipe, theirs = multiprocessing.Pipe()
        self.process = multiprocessing.Process(target=serve, args=(name, fleet, theirs, options), daemon=True); self.process.start()
        children.append(self.process); theirs.close(); self.incarnation = self.pipe.recv()
    def __call__(self, expression): self.pipe.send(expression); return self.pipe.recv()
    def tell(self, *peers):
        for peer in peers: self(f"w.send({peer}, b'x', 5)")
        assert self("w.flush(10)") is None
    def signal(self, number): os.kill(self.process.pid, number)
    def kill(self): self.process.kill(); self.process.join()
def until(condition, seconds=20):
    deadline = time.monotonic() + seconds
    while not condition():
        assert time.monotonic() < deadline, "timed out"
        time.sleep(0.05)
def sh(c): subprocess.run(c, shell=True, check=True)
NS = {}
def network(n):
    """Gives each machine a network namespace on one bridge, and writes the list of hosts."""
    sh("ip link add br0 type bridge; ip link set br0 up")
    for m in range(n): NS[m] = subprocess.Popen(["unshare", "-n", "sleep", "600"]); children.append(NS[m])
    time.sleep(0.3)
    for m in range(n): sh(f"ip link add v{m} type veth peer name e netns {NS[m].pid}; ip link set v{m} master br0 up; nsenter -n -t {NS[m].pid} sh -c 'ip link set lo up; ip addr add 10.7.0.{m+1}/24 dev e; ip link set e up'")
    open("hosts", "w").write("".join(f"10.7.0.{m+1}\n" for m in range(n)))
def start(m, fleet="fleet.toml"): return agent(f"m{m}", ["nsenter", "-n", "-t", str(NS[m].pid)], fleet)
def cut(m): sh(f"ip link set v{m} nomaster")
def heal(m): sh(f"ip link set v{m} master br0")
def ok(*words): r = cli(*words); assert r.returncode == 0, r.stderr; return r.stdout
network(3); ok("init", "--hosts", "hosts", "--workers", 3, "--run-dir", R); shutil.copy("fleet.toml", "m2.toml")
A = [start(m, "m2.toml" if m == 2 else "fleet.toml") for m in range(3)]
sender, old = Process("w0"), Process("w2", "m2.toml"); old("globals().update(reading=False)"); time.sleep(0.3)
sender("w.send(2, b'1', 5)"); until(lambda: old("w.stats().unread") == 1)
if CONTROL: pass
elif os.environ.get("DOWN"): A[2].terminate(); A[2].wait()
else: cut(2)
ok("fleet", "move", "worker", "w2", "--to", "m1")
if os.environ.get("DOWN"): shutil.copy("fleet.toml", "new"); os.rename("new", "m2.toml")
successor = Process("w2"); time.sleep(7)
sender("w.outcomes()"); sender("w.send(2, b'2', 5)"); until(lambda: successor("len(got)")); time.sleep(1)
old("globals().update(reading=True)"); time.sleep(1); late = old("[m.id.number for m in got]")
end(int(bool(late)), "the successor read", successor("[m.id.number for m in got]"), "and a second later the old incarnation read", late)
EOF
