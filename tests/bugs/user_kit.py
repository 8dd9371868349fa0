"""Hosts for the reproductions that import this, under common.sh. Each has its own network, host name, /dev/shm,
/etc/hearsay and /var/lib, so every command runs as the manual prints it for real machines, with the default paths."""
import json
import os
import re
import shlex
import shutil
import signal
import subprocess as sp
import sys
import textwrap
import time
import traceback

PREFIX, TOP, CONTROL = os.environ["PREFIX"], os.getcwd(), bool(os.environ.get("CONTROL"))
LOUD = bool(os.environ.get("LOUD"))
now, sleep, START = time.monotonic, time.sleep, time.monotonic()


def end(code, text):
    print(text, flush=True)
    os._exit(code)


def need(ok, what):
    if not ok:
        end(99, f"set-up failed: {what}")
    return ok


sys.excepthook = lambda *e: (traceback.print_exception(*e), end(99, "set-up failed"))


def sh(command):
    sp.run(command, shell=True, check=True)


def say(*a):
    print(f"[{now() - START:5.1f}]", *a, flush=True)


def until(test, seconds=20, gap=0.1):
    stop = now() + seconds
    while not (got := test()) and now() < stop:
        sleep(gap)
    return got


class Host:
    count = 0

    def __init__(s, name, disk=None, prefix=PREFIX, like=None):
        "`disk` is the size of a tmpfs for /var/lib. `like` gives it that host's address."
        if not Host.count:
            sh(
                "ip link add br0 type bridge; ip link set br0 up; ip link add br1 type bridge; ip link set br1 up"
            )
        Host.count += 1
        s.n, s.name, s.prefix, s.ps, s.agent, s.args = Host.count, name, prefix, [], None, []
        s.ip, s.dir = like.ip if like else f"10.7.0.{s.n}", f"{TOP}/{name}.{s.n}"
        for d in "etc/hearsay", "work", "lib", "home":
            os.makedirs(f"{s.dir}/{d}")
        if disk:
            sh(f"mount -t tmpfs -o size={disk} tmpfs {s.dir}/lib")
        s.ns = sp.Popen(
            [
                "unshare",
                "-n",
                "-m",
                "-u",
                "sh",
                "-c",
                f"""hostname {name}; mount -t tmpfs tmpfs /dev/shm; mount -t tmpfs tmpfs /run
            mount --bind {s.dir}/lib /var/lib; mount -t overlay o -o lowerdir=/etc,upperdir={s.dir}/etc,workdir={s.dir}/work /etc
            mkdir {s.dir}/conf; mount --bind {s.dir}/conf /etc/hearsay; echo; exec sleep 1d""",
            ],
            stdout=sp.PIPE,
        )
        s.ns.stdout.readline()
        s.enter = ["nsenter", "-n", "-m", "-u", "-t", str(s.ns.pid), f"--wdns={s.dir}/home"]
        if like:
            sh(f"ip link set v{like.n} down")
        sh(
            f"ip link add v{s.n} type veth peer name e netns {s.ns.pid}; ip link set v{s.n} master br0 up"
        )
        s.must(
            f'ip link set lo up; ip link set e address 02:00:00:00:00:{int(s.ip.split(".")[3]):02x}; ip addr add {s.ip}/24 dev e; ip link set e up',
            False,
        )
        s.file, s.state, s.home, s.logfile = (
            f"{s.dir}/conf/fleet.toml",
            f"{s.dir}/lib/hearsay/{name}",
            f"{s.dir}/home",
            f"{TOP}/{name}.log",
        )
        if os.path.exists(f"{TOP}/fleet.key"):
            shutil.copy(f"{TOP}/fleet.key", f"{s.dir}/conf")

    def env(s, prefix=None):
        p = prefix or s.prefix
        return dict(
            os.environ,
            PATH=f"{p}/bin:" + os.environ["PATH"],
            PYTHONPATH=f"{p}/python",
            PYTHONDONTWRITEBYTECODE="1",
            LD_LIBRARY_PATH=f"{p}/lib",
        )

    def run(s, command, loud=None, timeout=170):
        t = now()
        r = sp.run(
            [*s.enter, "bash", "-c", command],
            capture_output=True,
            text=True,
            errors="replace",
            env=s.env(),
            timeout=timeout,
            stdin=sp.DEVNULL,
        )
        r.ok, r.said, r.took = r.returncode == 0, (r.stdout + r.stderr).strip(), now() - t
        if LOUD if loud is None else loud:
            say(
                f"{s.name}$ {command[:150]}  -> {r.returncode} ({r.took:.1f} s)"
                + "".join(f"\n        {l[:330]}" for l in r.said.splitlines()[:40])
            )
        return r

    def must(s, command, loud=None):
        r = s.run(command, loud)
        need(r.ok, f"{command} on {s.name}: {r.said}")
        return r

    def spawn(s, command, out=None, err=None, prefix=None):
        "Starts a program. Its `lines()` are what it has printed."
        path = out or f"{TOP}/{s.name}.{len(s.ps)}.{time.monotonic_ns()}.out"
        f = open(path, "a")
        p = sp.Popen(
            [*s.enter, "bash", "-c", command if "exec " in command else "exec " + command],
            stdout=f,
            stderr=open(err, "a") if err else f,
            env=s.env(prefix),
            stdin=sp.DEVNULL,
        )
        p.lines = lambda: open(path).read().splitlines()
        p.last = lambda: (p.lines() or [""])[-1]
        s.ps.append(p)
        return p

    def script(s, code):
        path = f"{TOP}/p{time.monotonic_ns()}.py"
        open(path, "w").write(
            'import hearsay, os, signal, struct, sys, time\nF = "/dev/shm/hearsay/"\n'
            + textwrap.dedent(code)
        )
        return path

    def py(s, code, *args):
        return s.spawn(f"python3 -u {s.script(code)} " + shlex.join(map(str, args)))

    def start(s, before=""):
        s.agent = s.spawn(f"{before} exec hearsay agent " + " ".join(s.args), err=s.logfile)
        return s

    def join(s, *members, more=""):
        s.args = ["--join", ",".join(m.ip for m in members), more]
        return s.start()

    def stand_by(s, before=""):
        return s.spawn(f"{before} exec hearsay agent --stand-by " + " ".join(s.args), err=s.logfile)

    def stop(s):
        s.agent.terminate()
        s.agent.wait()

    def status(s):
        try:
            return json.loads(s.run("hearsay status --json", False).stdout)
        except ValueError:
            return {}

    def ready(s):
        need(
            until(lambda: s.status().get("metrics", {}).get("record_life_admitted"), 30),
            f"{s.name} was not admitted",
        )
        return s

    def off(s, wipe=False):
        for p in s.ps:
            p.kill()
        for p in s.ps:
            p.wait()
        s.ps = []
        s.must("rm -rf /dev/shm/*" + " /var/lib/hearsay" * wipe, False)

    def cut(s):
        sh(f"ip link set v{s.n} master br1")

    def heal(s):
        sh(f"ip link set v{s.n} master br0")

    def rate(s, rate):
        "Limits both directions."
        tbf = f"root tbf rate {rate} burst 64k latency 30ms"
        sh(f"tc qdisc replace dev v{s.n} {tbf}")
        s.must(f"tc qdisc replace dev e {tbf}", False)

    def used(s):
        return int(
            sp.run(["du", "-sm", f"{s.dir}/lib"], capture_output=True, text=True).stdout.split()[0]
        )

    def log(s):
        return open(s.logfile).read()


def found(n, options="--workers 0", start=True, zones="abc", **k):
    ms = [Host(f"m{i}", **k) for i in range(n)]
    open(f"{ms[0].home}/hosts", "w").write(
        "".join(
            f"{m.ip} name={m.name} metrics={m.ip}:9400"
            + (f" zone={zones[i % len(zones)]}\n" if zones else "\n")
            for i, m in enumerate(ms)
        )
    )
    ms[0].must(
        f"hearsay init --hosts hosts --run-dir /dev/shm/hearsay --state-dir /var/lib/hearsay {options} && mv fleet.toml fleet.key {TOP}"
    )
    for m in ms:
        for f in "fleet.toml", "fleet.key":
            shutil.copy(f"{TOP}/{f}", f"{m.dir}/conf")
        if start:
            m.start()
    if start:
        for m in ms:
            m.ready()
    return ms


# A table of rows in a log, as docs/reference/logs.md describes it. Arguments: the worker's name, and `take_over` or not.
STORE = """
worker = hearsay.Worker(F, sys.argv[1], join=True, take_over="take_over" in sys.argv, confirm=hearsay.Confirm.INDIVIDUAL, timeout=60)
with worker:
    signal.signal(signal.SIGTERM, lambda *_: worker.stop_receiving(for_successor=True))
    worker.set_queue_grace(60); t = time.monotonic()
    log, rows, last, todo = worker.open_log(), {}, 0, None
    for record in log:
        key, number = struct.unpack_from("QQ", record); rows[key] = record; last = max(last, number)
    print("loaded", len(rows), "rows up to", last, f"in {time.monotonic() - t:.1f} s")
    for first in worker:
        batch = [first]
        while len(batch) < 200 and (m := worker.try_receive()) is not None: batch.append(m)
        if todo is None and log.wants_rewrite: log.begin_rewrite(); todo = list(rows)
        for m in batch:
            if m.tag == last + 1: last = m.tag; rows[struct.unpack_from("Q", m.payload)[0]] = m.payload; log.append(m.payload)
        if todo is not None:
            for key in todo[-2 * len(batch):]: log.append(rows[key])
            del todo[-2 * len(batch):]
            if not todo: log.end_rewrite(); todo = None
        worker.wait_for_copies(log.commit())
        for m in batch: worker.confirm(m) if m.tag <= last else worker.reject(m)
"""
# Sends numbered rows until it is ended, again from the first that was not delivered, and prints the highest that was.
# Arguments: its name, the store's, the number of keys, a row's bytes, rows a second, and the number to go on from.
FEED = """
me, to, keys, size, rate, done = *sys.argv[1:3], *map(int, sys.argv[3:7])
worker = hearsay.Worker(F, me, join=True, timeout=60)
while True:
    try: store = worker.find(to); break
    except hearsay.Error: time.sleep(.1)
while True:
    t, n = time.monotonic(), max(1, rate // 10)
    ids = [worker.send(store, struct.pack("QQ", i % keys, i).ljust(size, b"x"), tag=i) for i in range(done + 1, done + n + 1)]
    try: worker.flush()
    except hearsay.Undelivered: pass
    good = [o for o in worker.outcomes() if o.fate == hearsay.Fate.DELIVERED or worker.dismiss(o)]
    for id in ids:
        if not any(o.first <= id <= o.last for o in good): break
        done += 1
    print(done); time.sleep(max(0, t + .1 - time.monotonic()))
"""
# Reads a store's log, and says whether it is exactly the table after some number of rows. Arguments: its name, the number of keys.
CHECK = """
with hearsay.Observer(F) as o:
    keys, rows = int(sys.argv[2]), {}
    for r in o.read_log(o.find(sys.argv[1]), 20): k, n = struct.unpack_from("QQ", r); rows[k] = n
    last = max(rows.values(), default=0)
    print("whole" if rows == {i % keys: i for i in range(max(1, last - keys + 1), last + 1)} else "BROKEN", last)
"""
# Commits that many MiB to a worker's log, and closes. Arguments: its name and the size.
FILL = """
with hearsay.Worker(F, sys.argv[1], join=True, timeout=30) as w:
    log = w.open_log(30)
    for i in range(int(sys.argv[2]) * 16):
        log.append(b"%-65535d\\n" % i, 30)
        if i % 64 == 63: log.commit()
    w.wait_for_copies(log.commit(), 60); print("saved")
"""


def delivered(feed):
    return max([int(l) for l in feed.lines() if l.isdigit()], default=0)


def moves(feed, seconds=30):
    "The seconds until the feeder has had more rows delivered, or None."
    t = now()
    sleep(0.3)
    n = delivered(feed)
    return round(now() - t, 1) if until(lambda: delivered(feed) > n, seconds) else None


def check(host, name, keys):
    p = host.py(CHECK, name, keys)
    p.wait()
    return p.last()


def fill(host, name, mib):
    p = host.py(FILL, name, mib)
    p.wait()
    need(p.last() == "saved", f"filling {name}: {p.last()}")


# Commits a small record ten times a second, and prints the time at which each was saved. Argument: its name.
TICK = """
w = hearsay.Worker(F, sys.argv[1], join=True, timeout=30); log = w.open_log()
while True: log.append(b"tick"); w.wait_for_copies(log.commit()); print(time.monotonic()); time.sleep(.1)
"""


def times(p):
    return [float(l) for l in p.lines() if re.fullmatch(r"[\d.]+", l)]


def longest_gap(p, since):
    ts = [since, *(t for t in times(p) if t > since), now()]
    return round(max(b - a for a, b in zip(ts, ts[1:])), 1)


def saves(p, seconds):
    t = now()
    return bool(until(lambda: times(p)[-1:] > [t + 0.2], seconds))


def printed(name):
    "The last program of that name in the tutorial, as a file."
    path = os.environ["SOURCE"] + "/docs/tutorial.md"
    need(os.path.exists(path), "SOURCE is not the project's root")
    code = need(
        re.findall(rf"```python\n(# {re.escape(name)}\n.*?)```", open(path).read(), re.S),
        f"the tutorial has no {name}",
    )[-1]
    open(f"{TOP}/{name}", "w").write(code)
    return f"{TOP}/{name}"


# Sends "word" to `tally`, 20 a second, with rising tags. At the first failure it sends nothing new, waits for every outcome, and
# sends again what was not delivered, in its order. Arguments: the number of words, and after how many it reads its outcomes.
WORDS = """
w = hearsay.Worker(F, "source"); to, count = w.find("tally"), int(sys.argv[1]); tags, failed = {}, set()
def collect():
    for o in w.outcomes():
        for id in [id for id in tags if o.first <= id <= o.last]:
            tag = tags.pop(id)
            if o.fate != hearsay.Fate.DELIVERED: failed.add(tag)
        w.dismiss(o)
def mend():
    while tags or failed:
        if not tags:
            print("again", len(failed))
            for tag in sorted(failed): tags[w.send(to, b"word", tag=tag)] = tag
            failed.clear()
        time.sleep(.02); collect()
for tag in range(1, count + 1):
    tags[w.send(to, b"word", tag=tag)] = tag; time.sleep(.05)
    if tag % int(sys.argv[2]) == 0: collect()
    if failed: mend()
mend(); print("all delivered"); w.abandon()
"""


def idle(host, count):
    "Starts so many workers that only wait."
    for i in range(count):
        p = host.py(
            'w = hearsay.Worker(F, sys.argv[1], join=True, timeout=60); print("open"); w.receive()',
            f"{host.name}-idle-{i}",
        )
        need(until(p.lines, 60, 0.02) == ["open"], p.lines())
