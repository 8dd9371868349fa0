#!/bin/bash
# Not in CI: it has not been run there yet.
# Promise: operations.md: "A worker that has saved since the recovery stays where it is, and keeps that state." Rank 3: the state is kept, but
#   the running worker is evicted, and its name goes to the machine of the overruled history, where nobody runs it.
# Steps: six machines are backed up. A seventh joins, the worker moves there and saves, and that machine goes off. The six are restored, and
#   make some entries. Three witnesses are down for a moment, and `fleet recover` is run. The worker resumes, saves, and runs on. The seventh returns.
# Cause: find_contested passes over a worker that has_saved_since, and leaves it to is_overtaken. But has_lost_stay asks Evidence::lacks, which
#   compares only entry NUMBERS within a lineage, and not seams. The restored branch has used the move's number, so the move does not count as
#   lost, and Salvage::restore_stay makes it again (and overtaken_stays leaves it out).
# Repeats: every run. The last release has it too. CONTROL=1: the lost history is the longer one, so the move's number is past the restored
#   branch's end. The worker then keeps its home, which is what is judged, though it is evicted there too, as its moves are raised.
. "$(dirname "$(realpath "$0")")/common.sh"
export PREFIX T R; PYTHONDONTWRITEBYTECODE=1 timeout 60 python3 -u - <<'PY'
import json, os, re, shutil, signal, subprocess, sys, time
PREFIX, T, R = (os.environ[k] for k in ("PREFIX", "T", "R"))
sys.path.insert(0, PREFIX + "/python")
import hearsay
H, CONTROL = PREFIX + "/bin/hearsay", bool(os.environ.get("CONTROL"))
hosts = {}
def sh(c): subprocess.run(c, shell=True, check=True)
def end(code, text): print(text, flush=True); os._exit(code)
def need(ok, what):
    if not ok: end(99, f"set-up failed: {what}")
def _crash(*e): sys.__excepthook__(*e); end(99, f"set-up failed: {e[1]!r}")
sys.excepthook = _crash
def until(test, seconds=15):
    stop = time.time() + seconds
    while time.time() < stop:
        try:
            if r := test(): return r
        except hearsay.Error: pass
        time.sleep(0.1)

class Host:
    def __init__(s, name, key=None):
        if not hosts: sh("ip link add br0 type bridge; ip link set br0 up")
        key = key or name; s.n = len(hosts) + 1; hosts[key] = s
        s.name, s.ip, s.dir, s.run = name, f"10.9.{s.n // 250}.{s.n % 250 + 1}", f"{T}/{key}", f"{R}/{key}"
        s.log, s.state, s.args, s.agent = f"{T}/{key}.log", f"{T}/{key}/fleet.state", [], None
        os.makedirs(s.dir); os.makedirs(s.run, 0o700)
        s.ns = subprocess.Popen(["unshare", "-n", "sleep", "1d"])
        while os.readlink(f"/proc/{s.ns.pid}/ns/net") == os.readlink("/proc/self/ns/net"): time.sleep(0.005)
        s.enter = ["nsenter", "-n", "-t", str(s.ns.pid)]
        sh(f"ip link add v{s.n} type veth peer name eth0 netns {s.ns.pid} && ip link set v{s.n} master br0 up && "
           f"{' '.join(s.enter)} sh -c 'ip link set lo up; ip addr add {s.ip}/16 dev eth0; ip link set eth0 up'")
    def start(s):
        s.agent = subprocess.Popen(s.enter + [H, "agent", "-m", s.name] + s.args, cwd=s.dir, stdout=open(s.log, "a"), stderr=subprocess.STDOUT); return s
    def stop(s, sig=signal.SIGTERM):
        if s.agent and s.agent.poll() is None: s.agent.send_signal(sig); s.agent.send_signal(signal.SIGCONT); s.agent.wait()
    def off(s):  # Its memory goes, and its disk stays.
        s.stop(signal.SIGKILL); shutil.rmtree(f"{s.run}/{s.name}", ignore_errors=True)
    def wipe(s): shutil.rmtree(s.state, ignore_errors=True)
    def cut(s): sh(f"ip link set v{s.n} nomaster")
    def heal(s): sh(f"ip link set v{s.n} master br0")
    @property
    def file(s): return f"{s.state}/{s.name}/fleet.toml" if s.args else f"{s.dir}/fleet.toml"
    def cli(s, *words):
        p = subprocess.run([H, *words, "-f", s.file], cwd=s.dir, text=True, stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
        return p.returncode, p.stdout.strip()
    def must(s, *words):
        code, out = s.cli(*words); need(code == 0, f"{words}: {out}"); return out
    def observer(s, timeout=5): return hearsay.Observer(s.run + "/", timeout=timeout)
    def open(s, name, **k): return hearsay.Worker(s.run + "/", name, **{"join": True, **k})
    def status(s):
        with s.observer(0.2) as o: return o.status()
    def metric(s, k): return next((m.value for m in s.status().metrics if m.name == k), 0)
    def ready(s, seconds=20):
        need(until(lambda: s.metric("record_life_admitted") and s.metric("record_can_change"), seconds), s.name + " is not admitted"); return s
    def save(s, name, data, **k):
        with s.open(name, **k) as w:
            v = w.publish(data); w.wait_for_copies(v, 15); return w.find(name), v
    def fetch(s, name):  # The bytes if sure, and else a word.
        try:
            with s.observer() as o:
                st = o.fetch(o.find(name), 5)
                return "unsure" if st.out_of_reach or st.newer.known else st.bytes
        except hearsay.Error as e: return type(e).__name__
    def line(s, name): return next((l for l in s.must("fleet", "show").splitlines() if l.startswith(name + " ")), None)

def found(n, *options):
    ms = [Host(f"m{i}") for i in range(n)]
    subprocess.run([H, "init", "--host", ",".join(m.ip for m in ms), "--run-dir", R + "/RUN", *options], cwd=T, check=True, stdout=subprocess.DEVNULL)
    for m in ms:
        shutil.copy(T + "/fleet.key", m.dir)
        open(m.file, "w").write(open(T + "/fleet.toml").read().replace(R + "/RUN", m.run)); m.start()
    return [m.ready() for m in ms]
def join(name, through, *options, key=None, wait=True):
    h = Host(name, key); shutil.copy(T + "/fleet.key", h.dir)
    h.args = ["--join", ",".join(m.ip for m in through), "--run-dir", h.run, *options]; h.start()
    return h.ready() if wait else h

ms = found(6, "--workers", "6"); time.sleep(1)
ms[5].save("job", b"base"); time.sleep(1.5)
def back_up():
    for m in ms: m.stop(); shutil.copytree(m.state, m.state + ".bak"); m.start().ready()
def roll_back():
    for m in ms: m.agent.kill()
    for m in ms: m.off(); m.wipe(); shutil.copytree(m.state + ".bak", m.state)
    for m in ms: m.start()
    for m in ms: m.ready()
back_up(); M = join("j", ms[:3])
for i in range(25 * CONTROL): ms[0].open(f"y{i}").close()
M.save("job", b"lost"); time.sleep(1); M.off(); roll_back()
for i in range(5): ms[0].open(f"x{i}").close()
for m in ms[1:4]: m.off()
time.sleep(1.5); ms[0].must("fleet", "recover")
for m in ms[1:4]: m.start()
for m in ms: m.ready()
w = ms[5].open("job"); need(w.resume(8).bytes == b"base", "resume"); w.wait_for_copies(w.publish(b"new"), 8)
time.sleep(1); M.start(); time.sleep(5)
try: w.tick(); w.receive(0.1); fate = "runs on"
except hearsay.TimedOut: fate = "runs on"
except hearsay.Error as e: fate = "is " + type(e).__name__
home = re.search('machine = "(.*?)"', ms[0].line("job"))[1]; got = ms[0].fetch("job")
if home == "j":
    with M.open("job") as heir: got = got, heir.resume(5).bytes
end(int(home != "m5"), f"the worker {fate}, its home is {home}, and its state {got}")
PY
