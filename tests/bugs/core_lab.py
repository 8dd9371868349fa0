"""Real agents, each in a network namespace on one bridge. Needs PREFIX and R from common.sh."""
import os
import shutil
import signal
import subprocess as sp
import sys
import time
import traceback

PREFIX, R, CONTROL = os.environ["PREFIX"], os.environ["R"], bool(os.environ.get("CONTROL"))
sys.path.insert(0, PREFIX + "/python")
import hearsay

H = PREFIX + "/bin/hearsay"
machines = {}


def end(code, text):
    for m in machines.values():
        m.finish()
    print(text, flush=True)
    os._exit(code)


def crashed(*error):
    traceback.print_exception(*error)
    end(99, "the set-up failed")


sys.excepthook = crashed


def sh(line, check=True):
    done = sp.run(line, shell=True, capture_output=True, text=True, errors="replace", timeout=150)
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
    def __init__(s, number):
        s.name, s.ip, s.agent, s.seen = f"m{number}", f"10.7.0.{number + 1}", None, None
        s.run = f"{R}/{s.name}"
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

    def start(s):
        s.agent = sp.Popen(
            f"{s.inside} {H} agent -m {s.name}".split(),
            stderr=open(s.name + ".log", "a"),
            stdout=sp.DEVNULL,
        )
        return s

    def stop(s, how=signal.SIGKILL):
        if s.agent:
            s.agent.send_signal(how)
            s.agent.send_signal(signal.SIGCONT)
            s.agent.wait(30)
            s.agent = None

    def power_off(s):
        s.stop()
        s.seen = None
        shutil.rmtree(s.run, True)

    def worker(s, name, **options):
        return hearsay.Worker(s.run, name, **options)

    @property
    def ask(s):
        s.seen = s.seen or hearsay.Observer(s.run, timeout=2)
        return s.seen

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


def found(count, options=""):
    """Starts a fleet file's machines."""
    ms = [Machine(i) for i in range(count)]
    open("hosts", "w").write("".join(f"{m.ip}\n" for m in ms))
    sh(f"{H} init --hosts hosts --run-dir {R} {options}")
    for m in ms:
        m.start()
    until(lambda: all(m.is_up() for m in ms))
    time.sleep(0.5)
    return ms
