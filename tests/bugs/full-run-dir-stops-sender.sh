#!/bin/bash
# Expected to fail: journal/bugs/full-run-dir-stops-sender.md
# 200 workers each send w0 a message, which it has yet to confirm. They are retired, and 200 others are added. Then the run folder fills, and w0 writes to each new one, and then to w1.
# Expected (promises.md 4 and 6): a stuck channel holds up only itself, so w1 gets its message. CONTROL=1 writes to only 20 new ones, with the folder as full.
# shellcheck source=/dev/null
source "$(dirname "$0")/common.sh"
mount -t tmpfs -o size=1200m none "$R" || exit 99; export AT_EXIT="umount -l $R"
export H R PREFIX; PYTHONDONTWRITEBYTECODE=1 PYTHONPATH=$PREFIX/python timeout 150 python3 - <<'EOF'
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
def ok(*words): r = cli(*words); assert r.returncode == 0, r.stderr; return r.stdout
import collections
ok("init", "--machines", 3, "--workers", 2, "--run-dir", R)
text = open("fleet.toml").read(); text += "" if "\n[settings]" in text else "\n[settings]\n"
open("fleet.toml", "w").write(text.replace("\n[settings]", '\n[settings]\nmax_message_bytes = "64 KiB"\nagent_memory = "1 GiB"\ndelivery_timeout = "2 s"', 1))
old, new = range(2, 202), range(202, 402)
ok("fleet", "add", "worker", *[f"w{i}" for i in old], "--on", "m2"); agent("m0"); agent("m1"); agent("m2")
s, r = Process("w0", confirm=hearsay.Confirm.MANUAL), Process("w1"); s.tell(1)
for k in old: w = hearsay.Worker("fleet.toml", f"w{k}"); w.send(0, b"x"); w.abandon()
until(lambda: s("len(got)") == 200)
ok("fleet", "retire", "worker", *[f"w{i}" for i in old]); time.sleep(2); ok("fleet", "add", "worker", *[f"w{i}" for i in new], "--on", "m2")
time.sleep(5); assert s("len(w.members())") == 202; s.tell(1); s("len(w.outcomes())")
children.append(filler := subprocess.Popen(f"while :; do cat /dev/zero >> {R}/fill; sleep 0.02; done", shell=True, stderr=subprocess.DEVNULL))
until(lambda: os.statvfs(R).f_bavail == 0); time.sleep(1)
if CONTROL: new = new[:20]
sent = [s(f"w.send({k}, b'x', 1)") for k in new]; assert not isinstance(s("w.send(1, b'last', 5)"), str); began = time.monotonic(); fates = collections.Counter()
while time.monotonic() < began + 20 and r("len(got)") < 3:
    time.sleep(0.1); fates.update(s("[('w1' if o.first.receiver == 1 else 'new', o.fate.name) for o in w.outcomes()]"))
arrived = r("len(got)") == 3; print("refused:", sum(isinstance(x, str) for x in sent), "outcomes:", dict(fates)); print(cli("why", "w0", "-m", "m0").stdout)
filler.kill(); time.sleep(0.2); os.truncate(f"{R}/fill", 0); time.sleep(3); print("once there is room, w1 has it:", r("len(got)") == 3); sh("grep -i room m0.log | tail -2")
end(int(not arrived), f"the message to the healthy w1 {'arrived' if arrived else 'had neither arrived nor failed after 20 s'}")
EOF
