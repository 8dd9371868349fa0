"""Real agents, each in a network namespace on one bridge, for the scripts on shared pools. Needs PREFIX, HERE and R from common.sh.
Each state folder is a tmpfs of its own, so the host's disk plays no part."""
import os
import re
import signal
import subprocess as sp
import sys
import threading
import time
import traceback

PREFIX, HERE, R = os.environ["PREFIX"], os.environ["HERE"], os.environ["R"]
sys.path.insert(0, PREFIX + "/python")
import hearsay

H, T0, CONTROL, MB = PREFIX + "/bin/hearsay", time.time(), bool(os.environ.get("CONTROL")), 1 << 20
machines, children = [], []


def end(code, text):
    for child in children:
        child.kill()
    for m in machines:
        m.finish()
    print(text, flush=True)
    os._exit(code)


def verdict(is_bug, text):
    end(int(bool(is_bug)), ("BUG: " if is_bug else "ok: ") + text)


def crashed(*error):
    traceback.print_exception(*error)
    end(99, "the set-up failed")


sys.excepthook = crashed
threading.excepthook = lambda a: crashed(a.exc_type, a.exc_value, a.exc_traceback)


def say(*words):
    print(f"{time.time() - T0:7.2f}", *words, flush=True)


def knob(name, default):
    return type(default)(os.environ.get(name, default))


def shown(seconds):
    return "never" if seconds is None else f"{seconds:.2f} s"


def sh(line, check=True):
    done = sp.run(line, shell=True, capture_output=True, text=True, errors="replace", timeout=200)
    if check and done.returncode:
        raise RuntimeError(f"{line}: {done.returncode} {done.stdout} {done.stderr}")
    return done.stdout + done.stderr


def until(test, seconds=30):
    stop = time.time() + seconds
    while time.time() < stop:
        try:
            if result := test():
                return result
        except hearsay.Error:
            pass
        time.sleep(0.02)
    raise RuntimeError("waited in vain")


def background(work, *args):
    threading.Thread(target=work, args=args, daemon=True).start()


class Machine:
    def __init__(s, number):
        s.number, s.name, s.ip, s.agent, s.seen = (
            number,
            f"m{number}",
            f"10.7.0.{number + 1}",
            None,
            None,
        )
        s.run, s.disk = f"{R}/{s.name}", os.path.abspath(f"fleet.state/{s.name}")
        if not machines:
            sh("ip link add br0 type bridge; ip link set br0 up")
        machines.append(s)
        s.ns = sp.Popen(["unshare", "-n", "sleep", "1d"])
        s.inside = f"nsenter -n -t {s.ns.pid}"
        while os.readlink(f"/proc/{s.ns.pid}/ns/net") == os.readlink("/proc/self/ns/net"):
            time.sleep(0.005)
        sh(
            f"ip link add v{number} type veth peer name e netns {s.ns.pid}; ip link set v{number} master br0 up; "
            f"{s.inside} sh -c 'ip link set lo up; ip addr add {s.ip}/24 dev e; ip link set e up'"
        )
        os.makedirs(s.disk, 0o700, True)
        sh(f"mount -t tmpfs -o size=2g,mode=700 none {s.disk}")

    def start(s):
        s.agent = sp.Popen(
            f"{s.inside} {H} agent -m {s.name}".split(),
            stderr=open(s.name + ".log", "a"),
            stdout=sp.DEVNULL,
        )

    def stop(s):
        if s.agent:
            s.agent.kill()
            s.agent.wait(30)
            s.agent = None

    def power_off(s):
        sh(f"ip link set v{s.number} down")
        s.stop()

    def rate(s, mbit):
        """Of its link, each way."""
        for where, device in (("", f"v{s.number}"), (s.inside, "e")):
            sh(
                f"{where} tc qdisc replace dev {device} root tbf rate {mbit}mbit burst {max(16, mbit // 2)}k latency 50ms"
            )

    def cli(s, words):
        return sh(f"{H} {words} -f {s.run}", False)

    def worker(s, name, **options):
        return hearsay.Worker(s.run, name, join=True, **options)

    def process(s, name, code):
        """A worker `w` in a process of its own, which runs `code` once it is open. `.heard()` reads a line that it prints."""
        head = f"import sys,os,time;sys.path.insert(0,{PREFIX!r}+'/python');import hearsay;w=hearsay.Worker({s.run!r},{name!r},join=True);print('open')\n"
        child = sp.Popen(
            [sys.executable, "-u", "-c", head + code],
            stdin=sp.PIPE,
            stdout=sp.PIPE,
            text=True,
            bufsize=1,
        )
        children.append(child)
        child.heard = lambda: child.stdout.readline().strip()
        assert child.heard() == "open"
        return child

    @property
    def ask(s):
        s.seen = s.seen or hearsay.Observer(s.run, timeout=2)
        return s.seen

    def keepers(s, name):
        """The machines that have the worker's newest version."""
        return [
            machines[one]
            for one in next(
                iter(s.ask.snapshot(10, workers=[s.ask.find(name)], with_bytes=False))
            ).kept_on
        ]

    def metric(s, name):
        return next(m.value for m in s.ask.status().metrics if m.name == name)

    def is_up(s):
        return (
            s.ask.coverage().reliable
            and s.metric("record_entry")
            and not s.metric("copies_awaited")
        )

    def finish(s):
        s.stop()
        s.ns.kill()
        sh(f"umount -l {s.disk}", False)

    def __repr__(s):
        return s.name


def found(count, each=0, idle=0, options=""):
    """Starts `count` machines. The file lists `each` workers on every one: w0 is on m0, w1 on m1, and so on round.
    `idle` further machines, with as many workers, are listed and never start. They only give the memory plan of a large fleet.
    """
    ms = [Machine(i) for i in range(count)]
    open("hosts", "w").write(
        "".join(f"{m.ip}\n" for m in ms)
        + "".join(f"10.8.{i // 250}.{i % 250 + 1}\n" for i in range(idle))
    )
    sh(f"{H} init --hosts hosts --run-dir {R} --workers {max(1, each * (count + idle))} {options}")
    if idle:
        text = re.sub(r", witness = true", "", open("fleet.toml").read())
        open("fleet.toml", "w").write(
            re.sub(r'(address = "10\.7\.0\.[123]:\d+")', r"\1, witness = true", text)
        )
    for m in ms:
        m.start()
    until(lambda: all(m.metric("record_entry") if idle else m.is_up() for m in ms), 60)
    time.sleep(0.5)
    return ms


SINK = "for m in w:\n  with m:\n    if m.is_request: w.reply(m.id, b'')"


def flood(to, size, urgent=False):
    return (
        f"p=w.find({to!r});b=bytes({size})\nwhile True: w.send(p,b,urgent={urgent}); w.outcomes()"
    )


def timed(call):
    """How long it took, or None if it timed out."""
    began = time.time()
    try:
        call()
        return time.time() - began
    except hearsay.TimedOut as error:
        timed.error = str(error)


class Writer:
    """A worker that keeps a log."""

    ROW = os.urandom(64 << 10)

    def __init__(s, machine, name):
        s.worker = machine.worker(name)
        s.log = s.worker.open_log(60)
        s.bytes = sum(map(len, s.log))

    def commit(s, size):
        for at in range(0, size, len(s.ROW)):
            s.log.append(s.ROW[: size - at], 60)
        s.stamp = s.log.commit()

    def wait(s, seconds):
        return timed(lambda: s.worker.wait_for_copies(s.stamp, seconds))

    def save(s, size, seconds=60):
        s.commit(size)
        return s.wait(seconds)


def compiled(source):
    """Builds a C++ program against the install, and returns its path."""
    open("program.cpp", "w").write(
        "#include <hearsay/hearsay.hpp>\n#include <algorithm>\n#include <cstdio>\n#include <thread>\nusing namespace hearsay; using namespace std::chrono_literals;\n"
        + source
    )
    sh(
        f"g++ -std=c++20 -O1 program.cpp -o program -I{PREFIX}/include -L{PREFIX}/lib -Wl,-rpath,{PREFIX}/lib -lhearsay-client -pthread -w"
    )
    return "./program"
