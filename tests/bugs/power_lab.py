"""Real agents, each in a network namespace on one bridge, on disks that can lose power (power_disk.cpp, which needs libfuse3-dev). Needs PREFIX, HERE and R from common.sh."""
import atexit
import json
import os
import shutil
import signal
import subprocess as sp
import sys
import time
import traceback

PREFIX, HERE, R = os.environ["PREFIX"], os.environ["HERE"], os.environ["R"]
sys.path.insert(0, PREFIX + "/python")
import hearsay

H, T0 = PREFIX + "/bin/hearsay", time.time()
machines, mounts, CONTROL = {}, [], bool(os.environ.get("CONTROL"))


def end(code, text):
    for m in machines.values():
        m.finish()
    for folder in mounts:
        sh(f"umount -l {folder}", False)
    print(text, flush=True)
    os._exit(code)


def crashed(*error):
    traceback.print_exception(*error)
    end(99, "the set-up failed")


sys.excepthook = crashed


def say(*words):
    print(f"{time.time() - T0:7.2f}", *words, flush=True)


def sh(line, check=True, text=""):
    done = sp.run(
        line, shell=True, input=text, capture_output=True, text=True, errors="replace", timeout=150
    )
    if check and done.returncode:
        raise RuntimeError(f"{line}: {done.returncode} {done.stdout} {done.stderr}")
    return done


def until(test, seconds=20, must=True):
    stop = time.time() + seconds
    while time.time() < stop:
        try:
            if result := test():
                return result
        except hearsay.Error:
            pass
        time.sleep(0.05)
    if must:
        raise RuntimeError("waited in vain")


class Machine:
    def __init__(s, number, join=None, faulty=False):
        s.name, s.ip, s.join, s.agent, s.fuse, s.seen = (
            f"m{number}",
            f"10.7.0.{number + 1}",
            join,
            None,
            None,
            None,
        )
        s.id, s.run, s.disk = number, f"{R}/{s.name}", os.path.abspath(f"fleet.state/{s.name}")
        if not machines:
            sh("ip link add br0 type bridge; ip link set br0 up")
        machines[s.name] = s
        s.ns = sp.Popen(["unshare", "-n", "sleep", "1d"])
        s.inside = f"nsenter -n -t {s.ns.pid}"
        while os.readlink(f"/proc/{s.ns.pid}/ns/net") == os.readlink("/proc/self/ns/net"):
            time.sleep(0.005)
        sh(
            f"ip link add v{number} type veth peer name e netns {s.ns.pid}; ip link set v{number} master br0 up; "
            f"{s.inside} sh -c 'ip link set lo up; ip addr add {s.ip}/24 dev e; ip link set e up'"
        )
        os.makedirs(s.disk, 0o700, True)
        s.mount = s.disk
        s.faulty = faulty
        if faulty:
            s.disk = os.path.abspath(s.name + ".disk")
            os.mkdir(s.disk, 0o700)

    def start(s):
        if s.faulty and not s.fuse:
            program = os.environ.get("POWER_DISK", "./power_disk")
            if not os.path.exists(program):
                sh(f"g++ -std=c++20 -O1 -w {HERE}/power_disk.cpp -o {program} -lfuse3 -pthread")
            s.fuse = sp.Popen([program, s.disk, s.mount], stderr=sp.DEVNULL)
            until(lambda: os.path.ismount(s.mount))
        how = (
            f"{s.join} --key {os.getcwd()}/fleet.key --run-dir {R} --address {s.ip}:7400"
            if s.join
            else ""
        )
        s.agent = sp.Popen(
            f"{s.inside} {H} agent -m {s.name} {how}".split(),
            stderr=open(s.name + ".log", "a"),
            stdout=sp.DEVNULL,
        )
        return s

    def stop(s, how=signal.SIGKILL):
        if s.agent:
            s.agent.send_signal(how)
            s.agent.send_signal(signal.SIGCONT)
            s.mend("hung")
            s.agent.wait(30)
            s.agent = None

    def cut_power(s):
        for process, how in ((s.agent, signal.SIGKILL), (s.fuse, signal.SIGUSR1)):
            process and process.send_signal(how)

    def power_off(s):
        s.cut_power()
        if s.fuse:
            s.fuse.wait()
            s.fuse = None
            sh(f"umount -l {s.mount}")
        s.stop()
        s.seen = None
        shutil.rmtree(s.run, True)

    def empty_disk(s):
        sh(f"find {s.disk} -mindepth 1 -delete")

    def fault(s, kind, ms=0):
        open(f"{s.disk}.{kind}", "w").write(str(ms))

    def mend(s, *kinds):
        for kind in kinds or "slow hung full eio unreadable syncfail only".split():
            if os.path.exists(f"{s.disk}.{kind}"):
                os.unlink(f"{s.disk}.{kind}")

    def cli(s, words, check=True):
        return sh(f"{H} {words} -f {s.run}", check)

    def worker(s, name, **options):
        return hearsay.Worker(s.run, name, **options)

    @property
    def ask(s):
        s.seen = s.seen or hearsay.Observer(s.run, timeout=2)
        return s.seen

    def state(s, name, seconds=10, **options):
        return next(iter(s.ask.snapshot(seconds, workers=[s.ask.find(name)], **options)))

    def metric(s, name):
        return next(m.value for m in s.ask.status().metrics if m.name == name)

    def is_up(s):
        s.id = s.ask.status().machine
        return (
            s.ask.coverage().reliable
            and s.metric("record_entry")
            and not s.metric("copies_awaited")
        )

    def finish(s):
        s.mend()
        s.stop()
        s.ns.kill()
        if s.fuse:
            s.fuse.kill()
            sh(f"umount -l {s.mount}", False)


def found(count, options="", traits=lambda i: "", faulty=(), more=""):
    """Starts a fleet file's machines."""
    ms = [Machine(i, faulty=faulty is True or i in faulty) for i in range(count)]
    open("hosts", "w").write("".join(f"{m.ip} {traits(m.id)}\n" for m in ms))
    sh(f"{H} init --hosts hosts --run-dir {R} {options}")
    sh("cat >> fleet.toml", text=more)
    for m in ms:
        m.start()
    until(lambda: all(m.is_up() for m in ms))
    time.sleep(0.5)
    return ms


def join(number, options="", at="10.7.0.1", **more):
    m = Machine(number, f"--join {at} {options}", **more).start()
    until(m.is_up)
    return m


def cut(*side):
    """Parts those from the rest. With none, heals."""
    for m in list(machines.values()):
        far = ",".join(o.ip for o in machines.values() if (o in side) != (m in side))
        sh(
            f"{m.inside} nft 'flush ruleset"
            + (
                "; add table ip t; add chain ip t c { type filter hook input priority 0; }; add rule ip t c ip saddr { "
                + far
                + " } drop"
                if far
                else ""
            )
            + "'"
        )


def names(ids):
    return [next((m.name for m in reversed(machines.values()) if m.id == i), i) for i in ids]


def brief(s):
    return f"{s.bytes[:16]!r} stamp={tuple(s.stamp)} newer={tuple(s.newer)} out_of_reach={s.out_of_reach} {s.obstacle.name} awaited={s.awaited} kept_on={names(s.kept_on)}"


def save(worker, data, seconds=10):
    version = worker.publish(data)
    worker.wait_for_copies(version, seconds)
    return version


def small_disk(number):
    """Call before the machine starts. Then `fill` makes its disk really full."""
    os.makedirs(f"fleet.state/m{number}", 0o700, True)
    sh(f"mount -t tmpfs -o size=4m,mode=700 none fleet.state/m{number}")
    mounts.append(f"fleet.state/m{number}")


def fill(m):
    sh(f"cat /dev/zero > {m.disk}/filler", False)


def unfill(m):
    sh(f"rm -f {m.disk}/filler")


def blackout(ms):
    for m in ms:
        m.cut_power()
    for m in ms:
        m.power_off()


def put_far(m, round_trip):
    """Puts the machine behind a wire that loses nothing, and has that round trip in seconds."""
    import collections
    import fcntl
    import select
    import struct

    ends = [os.open("/dev/net/tun", os.O_RDWR) for _ in range(2)]
    for fd, name in zip(ends, (b"near", b"far")):
        fcntl.ioctl(fd, 0x400454CA, struct.pack("16sH", name, 0x1002))
    sh(
        f"ip link add br1 type bridge; ip link set br1 up; ip link set near master br0 up; ip link set far master br1 up; ip link set v{m.name[1:]} master br1"
    )
    if os.fork():
        return
    waiting = collections.deque()
    while True:
        for fd in select.select(
            ends, [], [], max(0, waiting[0][0] - time.time()) if waiting else None
        )[0]:
            waiting.append((time.time() + round_trip / 2, sum(ends) - fd, os.read(fd, 65536)))
        while waiting and waiting[0][0] <= time.time():
            os.write(*waiting.popleft()[1:])
