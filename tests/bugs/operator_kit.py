"""A small fleet for the scripts that import it. Each machine is like a host of its own: it has a network namespace,
and its own fleet.toml, key, state folder and run folder. The script that imports this runs under common.sh."""
import hashlib
import json
import os
import random
import re
import shutil
import signal
import subprocess as sp
import sys
import threading
import time
import traceback

PREFIX, R = os.environ["PREFIX"], os.environ["R"]
NEW, OLD, CONTROL = (
    PREFIX + "/bin/hearsay",
    os.environ.get("OLD_PREFIX", "") + "/bin/hearsay",
    bool(os.environ.get("CONTROL")),
)
sys.dont_write_bytecode = True
sys.path.insert(0, PREFIX + "/python")
now, sleep, TOP = time.monotonic, time.sleep, os.getcwd()
T0, LABS = now(), []


def say(*text):
    print(f"[{now() - T0:6.1f}]", *text, flush=True)


def end(code, text):
    for lab in LABS:
        lab.stop(*lab.agents, sig=signal.SIGKILL)
    print(text, flush=True)
    os._exit(code)


def need(ok, what):
    if not ok:
        end(99, f"set-up failed: {what}")


sys.excepthook = lambda *e: (traceback.print_exception(*e), end(99, "set-up failed"))


def sh(command):
    sp.run(command, shell=True, check=True)


def until(test, seconds=20):
    stop = now() + seconds
    while not (got := test()) and now() < stop:
        sleep(0.1)
    return got


def lines(mib, tag="r"):
    "So many MiB of lines of 64 KiB."
    return "".join(
        f"{tag}{i:07}" + "x" * (65535 - 7 - len(tag)) + "\n" for i in range(int(mib * 16))
    )


class Lab:
    def __init__(s, machines, workers, *options, program=NEW, loud=False, zones=0, settings=""):
        s.H, s.agents, s.joined, s.loud, s.nets = program, {}, {}, loud, {}
        LABS.append(s)
        s.names = [f"m{i}" for i in range(machines)]
        sh("ip link add br0 type bridge; ip addr add 10.7.0.254/24 dev br0; ip link set br0 up")
        open("hosts", "w").write(
            "".join(
                f"{s.ip(m)} metrics={s.ip(m)}:9400" + (f" zone=z{i % zones}\n" if zones else "\n")
                for i, m in enumerate(s.names)
            )
        )
        sp.run(
            [
                program,
                "init",
                "--hosts",
                "hosts",
                "--workers",
                str(workers),
                "--run-dir",
                R + "/HOST",
                *options,
            ],
            check=True,
            stdout=sp.DEVNULL,
        )
        s.first = (
            open("fleet.toml").read().replace("[settings]\n", "[settings]\n" + settings + "\n")
        )
        for m in s.names:
            s.give(m, s.first)

    def net(s, m):
        if m not in s.nets:
            p, n = sp.Popen(["unshare", "-n", "sleep", "1d"]), len(s.nets) + 1
            while os.readlink(f"/proc/{p.pid}/ns/net") == os.readlink("/proc/self/ns/net"):
                sleep(0.002)
            s.nets[m] = n, ["nsenter", "-n", "-t", str(p.pid)]
            sh(
                f"ip link add v{n} type veth peer name e netns {p.pid}; ip link set v{n} master br0 up"
            )
            sh(
                f"nsenter -n -t {p.pid} sh -c 'ip link set lo up; ip addr add 10.7.0.{n}/24 dev e; ip link set e up'"
            )
        return s.nets[m]

    def ip(s, m):
        return f"10.7.0.{s.net(m)[0]}"

    def rate(s, rate, *ms):
        "Caps what each of these machines sends and receives. None lifts the cap."
        for m in ms or list(s.nets):
            for where, dev in ((" ".join(s.net(m)[1]), "e"), ("", f"v{s.net(m)[0]}")):
                sh(
                    f"{where} tc qdisc replace dev {dev} root tbf rate {rate} burst 64k latency 50ms"
                    if rate
                    else f"{where} tc qdisc del dev {dev} root 2>/dev/null; true"
                )

    def cut(s, *ms):
        "Leaves these machines only each other."
        bridge = f"br{s.net(ms[0])[0]}"
        sh(f"ip link add {bridge} type bridge 2>/dev/null; ip link set {bridge} up")
        for m in ms:
            sh(f"ip link set v{s.net(m)[0]} master {bridge}")

    def heal(s, *ms):
        for m in ms:
            sh(f"ip link set v{s.net(m)[0]} master br0")

    def home(s, m):
        os.makedirs(m, exist_ok=True)
        if not os.path.exists(f"{m}/fleet.key"):
            shutil.copy("fleet.key", m)

    def disk(s, m, size):
        "Gives m a state folder of that size."
        os.makedirs(f"{m}/fleet.state", exist_ok=True)
        sh(f"mount -t tmpfs -o size={size},mode=700 disk {m}/fleet.state")

    def file(s, m):
        return f"{TOP}/{m}/fleet.state/{m}/fleet.toml" if m in s.joined else f"{TOP}/{m}/fleet.toml"

    def text(s, m):
        return open(s.file(m)).read()

    def give(s, m, text):
        "Installs a fleet file on m, with m's own run_dir."
        s.home(m)
        open(f"{m}/new", "w", newline="").write(
            re.sub(r'(?m)^run_dir = "[^"]*"', f'run_dir = "{R}/{m}"', text)
        )
        os.rename(f"{m}/new", s.file(m))

    def address(s, m):
        return s.ip(m) + ":7400"

    def spawn(s, m, *more, program=None, **k):
        return sp.Popen(
            [*s.net(m)[1], program or s.H, "agent", "-m", m, *s.joined.get(m, []), *more],
            cwd=m,
            stderr=open(f"{m}.log", "a"),
            **k,
        )

    def start(s, *ms, program=None):
        for m in ms:
            s.agents[m] = s.spawn(m, program=program)

    def standby(s, m, *more, program=NEW):
        "Gives the process, and its first line."
        p = s.spawn(m, "--stand-by", *more, program=program, stdout=sp.PIPE, text=True)
        return p, p.stdout.readline().strip()

    def hand_over(s, m, *more, program=NEW):
        p, said = s.standby(m, *more, program=program)
        if said != "standing by":
            return False
        s.stop(m)
        s.agents[m] = p
        return p.stdout.readline().strip() == "serving"

    def join(s, m, through, *options, program=None):
        s.home(m)
        s.joined[m] = [
            "--join",
            ",".join(map(s.address, through.split(","))),
            "--metrics",
            s.ip(m) + ":9400",
            "--run-dir",
            f"{R}/{m}",
            *options,
        ]
        s.start(m, program=program)

    def stop(s, *ms, sig=signal.SIGTERM):
        ps = [s.agents.pop(m) for m in ms if m in s.agents]
        for p in ps:
            p.send_signal(sig)
            p.send_signal(signal.SIGCONT)
        for p in ps:
            p.wait()

    def power_off(s, *ms, wipe=False, sig=signal.SIGKILL):
        s.stop(*ms, sig=sig)
        for m in ms:
            shutil.rmtree(f"{R}/{m}", True)
            if wipe:
                shutil.rmtree(f"{m}/fleet.state", True)

    def command(s, m, *args, program=None):
        return [*s.net(m)[1], program or s.H, *args, "-f", s.file(m)]

    def run(s, m, *args, program=None, loud=None, input=""):
        r = sp.run(
            s.command(m, *args, program=program),
            capture_output=True,
            text=True,
            input=input,
            timeout=200,
        )
        r.ok, r.said = r.returncode == 0, (r.stdout + r.stderr).strip().replace(TOP + "/", "")
        if s.loud if loud is None else loud:
            say(
                f'{m}$ hearsay {" ".join(args)}  -> {r.returncode}'
                + "".join(f"\n    {l[:260]}" for l in r.said.splitlines()[:25])
            )
        return r

    def must(s, m, *args, **k):
        r = s.run(m, *args, **k)
        need(r.ok, f"{args} on {m}: {r.said[:600]}")
        return r

    def metrics(s, m):
        try:
            return json.loads(s.run(m, "status", "--json", loud=False).stdout)["metrics"]
        except (ValueError, KeyError):
            return {}

    def metric(s, m, name):
        return s.metrics(m).get(name)

    def ready(s, *ms):
        for m in ms:
            need(until(lambda: s.metric(m, "record_life_admitted"), 40), f"{m} was not admitted")

    def up(s, program=None):
        s.start(*s.names, program=program)
        s.ready(*s.names)
        return s

    def safe(s, m):
        return s.run(m, "status", "--safe-to-stop", loud=False).ok

    def open(s, m, name, **k):
        import hearsay

        return hearsay.Worker(s.file(m), name, **k)

    def read(s, m, name, *more):
        "The exit code of `log read`, and its records' first 16 bytes or else its error."
        r = s.run(m, "log", "read", name, *more, loud=False)
        return (
            r.returncode,
            [l[:16].rstrip("x") for l in r.stdout.splitlines()] if r.ok else r.stderr.strip(),
        )

    def kept(s, m):
        "The MiB of pages on m's disk."
        return round(
            sum(
                os.stat(f"{d}/{f}").st_blocks
                for d, _, fs in os.walk(f"{m}/fleet.state")
                if "logs-" in d
                for f in fs
            )
            / 2048,
            1,
        )

    def logs(s, *ms, last=12):
        for m in ms or list(s.nets):
            print("".join(open(f"{m}.log").readlines()[-last:]), end="", flush=True)
