"""A fleet of real agents, each in a network namespace of its own, and workers that are separate processes."""
import multiprocessing
import os
import shutil
import signal
import subprocess
import sys
import threading
import time

import hearsay

H, R, CONTROL = os.environ["H"], os.environ["R"], bool(os.environ.get("CONTROL"))
children, agents, nets = [], {}, {}
now, sleep = time.monotonic, time.sleep


def end(code, *words):
    print(*words, flush=True)
    for child in children:
        child.kill()
    os._exit(code)


sys.excepthook = lambda *error: (sys.__excepthook__(*error), end(99, "the set-up failed"))
signal.signal(signal.SIGTERM, lambda *_: end(99, "timed out"))


def sh(command):
    subprocess.run(command, shell=True, check=True)


def cli(*words, check=True):
    done = subprocess.run([H, *map(str, words)], capture_output=True, text=True, timeout=40)
    assert done.returncode == 0 or not check, done
    return done.stdout + done.stderr


def net(m):
    nets[m] = subprocess.Popen(["unshare", "-n", "sleep", "9999"])
    children.append(nets[m])
    until(
        lambda: os.readlink(f"/proc/{nets[m].pid}/ns/net") != os.readlink("/proc/self/ns/net"),
        step=0.002,
    )
    sh(
        f"ip link add v{m} type veth peer name e netns {nets[m].pid}; ip link set v{m} master br0 up; "
        f"nsenter -n -t {nets[m].pid} sh -c 'ip link set lo up; ip addr add 10.7.0.{m + 1}/24 dev e; ip link set e up'"
    )


def agent(m, *more):
    agents[m] = subprocess.Popen(
        ["nsenter", "-n", "-t", str(nets[m].pid), H, "agent", "-m", f"m{m}", *more],
        stderr=open(f"m{m}.log", "a"),
    )
    children.append(agents[m])


def fleet(machines, workers, *options):
    sh("ip link add br0 type bridge; ip link set br0 up")
    for m in range(machines):
        net(m)
    cli(
        "init",
        "--run-dir",
        R,
        "--host",
        ",".join(f"10.7.0.{m + 1}" for m in range(machines)),
        "--workers",
        workers,
        *options,
    )
    for m in range(machines):
        agent(m)


def stop_agent(m, number=signal.SIGKILL):
    agents[m].send_signal(number)
    agents[m].wait()


def cut(m):
    sh(f"ip link set v{m} nomaster")


def heal(m):
    sh(f"ip link set v{m} master br0")


def observer(m):
    return hearsay.Observer(f"{R}/m{m}", timeout=20)


def serve(name, fleet, pipe, options):
    signal.signal(signal.SIGTERM, signal.SIG_DFL)
    children.clear()
    w = hearsay.Worker(fleet, name, timeout=20, **options)
    got = []
    names = dict(w=w, got=got, hearsay=hearsay, time=time, reading=[True])

    def read():
        try:
            while True:
                try:
                    if not names["reading"]:
                        w.coverage()
                        sleep(0.02)
                        continue
                    with w.receive(0.05) as message:
                        got.append(message)
                except hearsay.TimedOut:
                    pass
        except hearsay.Error:
            pass

    threading.Thread(target=read, daemon=True).start()
    pipe.send((w.id, w.incarnation))
    while True:
        try:
            pipe.send(eval(pipe.recv(), names))
        except hearsay.Error as error:
            pipe.send(repr(error))


class Process:
    """A worker that receives and confirms all the time. Calling it evaluates an expression there, with the worker as w.
    With `on`, it joins on that machine."""

    def __init__(self, name, on=None, **options):
        self.pipe, theirs = multiprocessing.Pipe()
        where = "fleet.toml" if on is None else f"{R}/m{on}"
        self.process = multiprocessing.get_context("fork").Process(
            target=serve,
            args=(name, where, theirs, {"join": on is not None, **options}),
            daemon=True,
        )
        self.process.start()
        children.append(self.process)
        theirs.close()
        self.id, self.incarnation = self.pipe.recv()

    def __call__(self, expression):
        self.pipe.send(expression)
        return self.pipe.recv()

    def tell(self, *peers, urgent=False):
        for peer in peers:
            self(f"w.send({peer.id}, b'x', 5, urgent={urgent})")
            assert self("w.flush(10)") is None

    def knows(self, q):
        return self(f"w.knows({q})")

    def signal(self, number):
        os.kill(self.process.pid, number)

    def kill(self):
        self.process.kill()
        self.process.join()

    def close(self, retire=False):
        if retire:
            self("w.retire_at_close()")
        assert self("w.close(10)") is None
        self.kill()


def until(condition, seconds=20, step=0.05):
    deadline = now() + seconds
    while not (value := condition()):
        assert now() < deadline, "timed out"
        sleep(step)
    return value


def show(f):
    one = lambda h: f"{h.worker}@{h.stamp.incarnation % 1000}.{h.stamp.event}#{h.send_count}"
    return (
        f"{'reliable' if f.coverage.reliable else f.coverage.doubt.name} holders {[one(h) for h in f.holders]} readers {[one(h) for h in f.readers]}"
        + (f" keepers {[one(h) for h in f.keepers]}" if f.keepers else "")
        + (f" lost {one(f.lost_reader)}" if f.lost_reader else "")
    )
