"""Fleets under load: real agents in network namespaces of their own, workers of load_probe.cpp, and plain TCP to compare with.
Import it from a script that has sourced common.sh, built ./probe, and exported H and R."""
import json
import os
import signal
import subprocess
import sys
import time
from statistics import median
from types import SimpleNamespace

H, R, CONTROL = os.environ["H"], os.environ["R"], bool(os.environ.get("CONTROL"))
agents, nets, groups, now, sleep = {}, {}, [], time.monotonic, time.sleep


def end(code, *words):
    while groups:
        groups.pop().remove()
    print(*words, flush=True)
    os._exit(int(code))


def need(ok, what):
    if not ok:
        end(99, "the set-up failed:", what)


sys.excepthook = lambda *error: (
    sys.__excepthook__(*error),
    end(99, "the set-up failed:", repr(error[1])),
)
signal.signal(signal.SIGALRM, lambda *_: end(99, "the set-up timed out"))
signal.alarm(380)


def sh(command):
    subprocess.run(command, shell=True, check=True)


def inside(m):
    return ["nsenter", "-n", "-t", str(nets[m].pid)]


def agent(m, wrap=()):
    agents[m] = subprocess.Popen(
        [*wrap, *inside(m), H, "agent", "-m", f"m{m}"], stderr=open(f"m{m}.log", "a")
    )


def fleet(homes, *options, machines=0, mtu=1500, settings="", before_start=lambda: None, wrap=()):
    "Worker wN lives on machine homes[N]."
    machines = machines or max(homes) + 1
    sh(f"ip link add br0 mtu {mtu} type bridge; ip link set br0 up")
    fleet.mtu = mtu
    for m in range(machines):
        nets[m] = subprocess.Popen(["unshare", "-n", "sleep", "9999"])
        while os.readlink(f"/proc/{nets[m].pid}/ns/net") == os.readlink("/proc/self/ns/net"):
            sleep(0.002)
        sh(
            f"ip link add v{m} mtu {mtu} type veth peer name e mtu {mtu} netns {nets[m].pid}; ip link set v{m} master br0 up; "
            f"{' '.join(inside(m))} sh -c 'ip link set lo up; ip addr add 10.7.0.{m + 1}/24 dev e; ip link set e up'"
        )
        if cc := os.environ.get("CC"):
            sh(f"{' '.join(inside(m))} ip route replace 10.7.0.0/24 dev e congctl {cc}")
    subprocess.run(
        [
            H,
            "init",
            "--run-dir",
            R,
            "--host",
            ",".join(f"10.7.0.{m + 1}" for m in range(machines)),
            "--workers",
            "1",
            *options,
        ],
        check=True,
        stdout=subprocess.DEVNULL,
    )
    text = open("fleet.toml").read()
    text = text[: text.index("[workers]")]
    if settings:
        text = (
            text.replace("[settings]\n", f"[settings]\n{settings}\n")
            if "[settings]\n" in text
            else text + f"[settings]\n{settings}\n"
        )
    with open("fleet.toml", "w") as file:
        file.write(
            text
            + "[workers]\n"
            + "".join(f'w{w} = {{ id = {w}, machine = "m{m}" }}\n' for w, m in enumerate(homes))
        )
    before_start()
    for m in range(machines):
        agent(m, wrap)


def narrow(m, rate, queue="20ms"):
    shape = f"root tbf rate {rate} burst 64k latency {queue}"
    sh(f"tc qdisc replace dev v{m} {shape}; {' '.join(inside(m))} tc qdisc replace dev e {shape}")


def metrics(m):
    return json.loads(
        subprocess.run(
            [H, "status", "-f", f"{R}/m{m}", "--json"], capture_output=True, text=True
        ).stdout.splitlines()[0]
    )["metrics"]


def cpu(process):
    return (
        sum(
            int(open(f"/proc/{process.pid}/task/{task}/schedstat").read().split()[0])
            for task in os.listdir(f"/proc/{process.pid}/task")
        )
        / 1e9
    )


class Driven:
    def __init__(self, *command):
        self.process = subprocess.Popen(
            command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
        )
        self.pid = self.process.pid
        self.answer()

    def tell(self, *words):
        print(*words, file=self.process.stdin, flush=True)

    def answer(self):
        return json.loads(
            self.process.stdout.readline(), object_hook=lambda fields: SimpleNamespace(**fields)
        )

    def __call__(self, *words):
        self.tell(*words)
        return self.answer()


def worker(w, *first, wrap=()):
    one = Driven(*wrap, "./probe", "fleet.toml", f"w{w}")
    if first:
        one(*first)
    return one


def measure(seconds, *workers):
    for one in workers:
        one("report")
    sleep(seconds)
    reports = [one("report") for one in workers]
    return reports if len(workers) > 1 else reports[0]


def wire(*machines, name="w"):
    "Puts those machines behind a wire. Call the result with the delay each way in ms, and the percentages lost and held back."
    one = Driven("./probe", "wire", name)
    sh(
        f"ip link add {name}-br mtu {fleet.mtu} type bridge; ip link set {name}-br up; ip link set {name}-a mtu {fleet.mtu} txqueuelen 20000 master br0 up; "
        f"ip link set {name}-b mtu {fleet.mtu} txqueuelen 20000 master {name}-br up"
        + "".join(f"; ip link set v{m} master {name}-br" for m in machines)
    )
    return one


TCP = r"""
import json, socket, struct, sys, threading, time
role, host, port = sys.argv[1], sys.argv[2], int(sys.argv[3]); waits, total, since = [], [0], time.monotonic()
def serve(s):
    while len(head := s.recv(12, socket.MSG_WAITALL)) == 12:
        sent, size = struct.unpack("dI", head); s.recv_into(room, size, socket.MSG_WAITALL); waits.append(time.monotonic() - sent); total[0] += size
def send(s, rate, size):
    due, body = time.monotonic(), bytes(size)
    while True:
        if rate: due += 1 / rate; time.sleep(max(0, due - time.monotonic()))
        s.sendall(struct.pack("dI", time.monotonic(), size) + body)
if role == "to":
    room, listener = bytearray(8 << 20), socket.create_server((host, port)); threading.Thread(target=lambda: serve(listener.accept()[0]), daemon=True).start()
else:
    s = socket.create_connection((host, port)); s.setsockopt(6, socket.TCP_NODELAY, 1)
    threading.Thread(target=send, args=(s, float(sys.argv[4]), int(sys.argv[5])), daemon=True).start()
print("{}", flush=True)
for _ in sys.stdin:
    taken, waits[:], seconds, since = sorted(waits) or [0], [], time.monotonic() - since, time.monotonic(); at = lambda share: 1e3 * taken[int((len(taken) - 1) * share)]
    print(json.dumps(dict(n=len(taken), mb=total[0] / seconds / 1e6, p50=at(.5), p90=at(.9), p99=at(.99), most=at(1))), flush=True); total[0] = 0
"""


def tcp(source, target, rate, size, ports=iter(range(9000, 9999))):
    "A plain connection with that many messages a second, or a flood at 0. It reports as a worker does, and has `close`."
    where = (f"10.7.0.{target + 1}", str(next(ports)))
    reader = Driven(*inside(target), sys.executable, "-c", TCP, "to", *where)
    sender = Driven(
        *inside(source), sys.executable, "-c", TCP, "from", *where, str(rate), str(size)
    )
    reader.close = lambda: (sender.process.kill(), reader.process.kill())
    return reader


class Quota:
    "A control group with that many cores' worth of CPU time in each 100 ms. It is removed when the script ends."

    def __init__(self, cores):
        old = os.path.exists("/sys/fs/cgroup/cpu/cpu.cfs_quota_us")
        self.path = f"/sys/fs/cgroup{'/cpu' * old}/{os.path.basename(R)}"
        os.mkdir(self.path)
        self.members = []
        groups.append(self)
        self.write(
            *(
                ("cpu.cfs_quota_us", int(cores * 1e5))
                if old
                else ("cpu.max", f"{int(cores * 1e5)} 100000")
            )
        )

    def write(self, name, value):
        with open(f"{self.path}/{name}", "w") as file:
            file.write(str(value))

    def add(self, process):
        self.members.append(process)
        self.write("cgroup.procs", process.pid)

    def throttled(self):
        return next(
            int(line.split()[1])
            for line in open(self.path + "/cpu.stat")
            if line.startswith("nr_throttled")
        )

    def remove(self):
        for process in self.members:
            process.kill()
            process.wait()
        os.rmdir(self.path)
