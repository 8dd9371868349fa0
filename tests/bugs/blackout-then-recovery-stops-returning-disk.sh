#!/bin/bash
# Promise: operations.md, "Recovering the fleet": a machine that returns brings back its saved state; exit 8 is only for restored witnesses or
#   another founding. 0b717b7d gives the state. Rank 2 (exit 8), and rank 1 once the log's advice is followed.
# Steps: nine machines; no disk is rolled back or emptied, and there is one history. A joined worker that has moved once saves on M. A power
#   loss of all; all but M come back. Later three witnesses and the set's other members die. `fleet recover`, and the worker is failed over. M returns
#   with the only copy. It exits with 8: "If its copies are from before the fleet was ... recovered ..., move this machine's state folder
#   aside". They are, so the operator does that, and fetch gives a sure `empty`. (--lose-state is given for the dead only, never for M.)
# Cause: state/strange_copies.cpp, may_have_branched: ANY seam after the disk's last entry, in a lineage that a recovery has ended, counts as
#   a branch, and every ordinary blackout (or earlier recovery) leaves one. may_be_twin then needs only a copy from after any move, a scattered
#   set (it is, as it waits for M) and any later edit of the worker. It does not ask whether the copy's stay is one that M's own record has:
#   here it is, and that record is a plain prefix of the fleet's, so the copy can be no twin.
# CONTROL=1 leaves out the power loss: M goes down with the others. KEEP_COPIES=1 tries the log's other advice.
# Not in CI: its set-up is not known to be steady on a busy host.
. "$(dirname "$(realpath "$0")")/common.sh"
export PREFIX T R; PYTHONDONTWRITEBYTECODE=1 timeout 200 python3 -u - <<'PY'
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

ms = found(9, "--workers", "9"); time.sleep(2); W = ms[:5]
def has(m, text): return subprocess.run(["grep", "-rqa", text, m.state]).returncode == 0
# A worker that has moved once, and is kept on its own machine, which is no witness, and two others.
for i in range(24):
    name, M = f"job{i}", ms[5 + i % 4]; data = f"precious-{i}-"
    ms[5 + (i + 1) % 4].open(name).close(); time.sleep(.3); M.save(name, data.encode()); time.sleep(.5)
    S = [m for m in ms if has(m, data)]
    if len(S) == 3 and M in S: break
else: need(False, "no such set")
others = [m for m in S if m is not M]; print("kept on", [m.name for m in S])
dead = list(dict.fromkeys(others + [m for m in W if m not in others][:3 - sum(m in W for m in others)]))
op = next(m for m in ms if m not in dead and m is not M); time.sleep(1)
if not CONTROL:  # A power loss of all. All come back but the worker's machine.
    for m in ms: m.agent.kill()
    for m in ms: m.off()
    for m in ms: m is M or m.start()
    for m in ms: m is M or m.ready()
    time.sleep(1)
for m in dead + [M]: m.agent.kill()
for m in dead + [M]: m.off()
time.sleep(2); print(op.must("fleet", "recover")); op.ready()
print(op.must("fleet", "move", "worker", name, "--to", op.name, "--force")); time.sleep(1)
print("before:", op.fetch(name)); M.start(); time.sleep(6)
code = M.agent.poll(); print(open(M.log).read().splitlines()[-1])
for m in dead: 
    op.must("fleet", "retire", "machine", m.name, "--with-workers"); op.must("fleet", "write-off", m.name, *["--lose-state"] * ("lose-state" in op.cli("fleet", "write-off", "--help")[1]))
time.sleep(2); got = op.fetch(name)
if code is None: end(0 if got == data.encode() else 99, f"the machine runs, and fetch gives {got!r}")
M.off()
if os.environ.get("KEEP_COPIES"): open(f"{M.state}/{M.name}/keep-copies", "w").close()
else: os.rename(M.state, M.state + ".aside")
M.start().ready(); time.sleep(3)
end(1, f"the agent exits with {code}, and fetch gives {got!r}; after its advice, {op.fetch(name)!r}")
PY
