"""A fleet of real agents, each in a network namespace of its own, and workers that are separate processes."""
import json
import multiprocessing
import os
import re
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


def fleet(machines, workers, *options, ids=0, edit=str):
    """Ids up to `ids` go to retired workers, only so that a large fleet fits one host."""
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
    text = open("fleet.toml").read() + "".join(
        f'w{i} = {{ id = {i}, machine = "m0", retired = true }}\n' for i in range(workers, ids)
    )
    with open("fleet.toml", "w") as file:
        file.write(edit(text))
    for m in range(machines):
        agent(m)


def narrow(m, rate):
    shape = f"root tbf rate {rate} burst 16k latency 100ms"
    sh(
        f"tc qdisc replace dev v{m} {shape}; nsenter -n -t {nets[m].pid} tc qdisc replace dev e {shape}"
    )


def metric(m, name):
    return json.loads(cli("status", "-f", f"{R}/m{m}", "--json", check=False).splitlines()[0])[
        "metrics"
    ][name]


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


def crowd(machines, count):
    """Adds `count` workers that only read, from w`machines` on, to a fleet of one worker a machine. Needs ./load.
    Returns their ids, their processes, and a function that counts what they have received."""
    ids = range(machines, machines + count)
    fleet(
        machines,
        machines,
        "--max-message-bytes",
        "64KiB",
        "--agent-memory",
        "1GiB",
        edit=lambda text: text
        + "".join(f'w{i} = {{ id = {i}, machine = "m{i % machines}" }}\n' for i in ids),
    )
    with open("peers", "w") as file:
        print(*range(ids.stop), file=file)
    loads = [
        subprocess.Popen(
            ["./load", "fleet.toml", *map(str, ids[m::machines])],
            stdout=open(f"load{m}.log", "w"),
            env={"RATE": "0"},
        )
        for m in range(machines)
    ]
    children.extend(loads)
    totals = lambda m: re.findall(r"got=(\d+) ", open(f"load{m}.log").read())
    until(lambda: all(map(totals, range(machines))), 40, 0.5)
    sleep(2)
    return ids, loads, lambda: sum(int(totals(m)[-1]) for m in range(machines))
