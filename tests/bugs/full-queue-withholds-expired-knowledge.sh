#!/bin/bash
# Expected to fail: journal/bugs/full-queue-withholds-expired-knowledge.md
# No fault. w1 runs and calls the library, but reads nothing, and its queue is full (spill_quota is 0 only to get there soon). w0 learns of w2, and sends w1 a message with 0.2 s to live.
# Expected (api.md: "Its knowledge arrives all the same, once the receiver runs and is in reach"): 8 s later w1 knows that event of w2. CONTROL=1: the queue has room.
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
ok("init", "--machines", 3, "--workers", 3, "--run-dir", R)
text = open("fleet.toml").read(); text += "" if "\n[settings]" in text else "\n[settings]\n"
open("fleet.toml", "w").write(text.replace("\n[settings]", '\n[settings]\nspill_quota = "0"', 1)); A = [agent(f"m{m}") for m in range(3)]
s, r, third = (Process(f"w{i}") for i in range(3)); r("globals().update(reading=False)"); time.sleep(.2)
n = 0
while n < (1 if CONTROL else 400):
    before = r("w.stats().unread"); s("w.send(1, bytes(500000), 2, expires=None if %d == 0 else 600)" % n); n += 1; time.sleep(.15)
    if r("w.stats().unread") == before: break
third.tell(0); k = s("w.knows(2).event"); assert k and not isinstance(s("w.send(1, b'x', 2, expires=.2)"), str); time.sleep(8); known = r("w.knows(2).event")
r("globals().update(reading=True)"); time.sleep(2)
end(int(known < k), f"8 s after the expiry w1 knew event {known} of w2, and the sender had known {k}; once it read its queue, it knew {r('w.knows(2).event')}")
EOF
