"""The driver of `failover`, and with arguments one of its programs. Each of those prints events."""

import os
import random
import signal
import subprocess
import sys
import time
from contextlib import suppress
from pathlib import Path

from record_lab import CONTROL, Host, T, end, found, hearsay, need, until

MACHINES = 5


def count(folder: str) -> None:
    """Its state has a bit for each message."""
    options = {"join": True, "take_over": True, "confirm": hearsay.Confirm.MANUAL, "timeout": 8}
    worker = hearsay.Worker(folder, "counter", **options)
    state = int.from_bytes(worker.resume().bytes, "little")
    print("resumed", worker.incarnation, hex(state))
    while True:
        batch = [worker.receive()]
        with suppress(hearsay.TimedOut):
            while len(batch) < 100:
                batch.append(worker.receive(0))
        news = sum(1 << int(message.payload) for message in batch)
        state |= news
        version = worker.publish(state.to_bytes(state.bit_length() // 8 + 1, "little"))
        if not CONTROL:
            worker.wait_for_copies(version)
        print("confirms", worker.incarnation, hex(news))
        for message in batch:
            worker.confirm(message.id)


def send(folder: str, index: int) -> None:
    worker = hearsay.Worker(folder, f"sender{index}", join=True)
    counter, items = until(lambda: [worker.find("counter")])[0], {}
    for item in range(index, 500_000, MACHINES):
        with suppress(hearsay.Retryable):
            items[worker.send(counter, b"%d" % item, 0).number] = item
        for outcome in worker.outcomes():
            for number in range(outcome.first.number, outcome.last.number + 1):
                print(outcome.fate, 0, hex(1 << items.pop(number)))
        time.sleep(0.05)


class Program:
    every: list["Program"] = []

    def __init__(self, host: Host, *words: str) -> None:
        self.host, self.log = host, Path(T, f"program{len(self.every)}")
        self.every.append(self)
        with self.log.open("w") as log:
            command = [sys.executable, "-u", __file__, host.run + "/", *words]
            self.process = subprocess.Popen(command, stdout=log, stderr=subprocess.STDOUT)

    def events(self, kind: str) -> list[tuple[int, int]]:
        lines = [line.split() for line in self.log.read_text().split("\n")[:-1]]
        return [(int(one[1]), int(one[2], 16)) for one in lines if one[:1] == [kind]]

    def runs(self) -> bool:
        return self.process.poll() is None


def every(kind: str) -> list[tuple[int, int]]:
    return [event for program in Program.every for event in program.events(kind)]


def fail_over(old: Program, heir: Host, fault: str) -> Program:
    stopped = {"agent": [old.host.agent], "machine": [old.host.agent, old.process]}.get(fault, [])
    for process in stopped:
        process.send_signal(signal.SIGSTOP)
    if fault == "cut":
        old.host.cut()
    elif fault == "none":
        heir.must("fleet", "move", "worker", "counter", "--to", heir.name, "--force")
    began, new = time.monotonic(), Program(heir, "count")
    need(until(lambda: new.events("confirms"), 60), "no successor: " + new.log.read_text())
    took = time.monotonic() - began
    time.sleep(random.uniform(0, 2))
    for process in stopped:
        process.send_signal(signal.SIGCONT)
    old.host.heal()
    if not until(lambda: not old.runs(), 60) or "Evicted" not in old.log.read_text():
        end(1, f"the old worker is not told, and has exit code {old.process.poll()}")
    print(f"{old.host.name} to {heir.name}, fault: {fault}, confirming after {took:.1f} s")
    return new


def check() -> None:
    resumed, confirmed, delivered = every("resumed"), every("confirms"), 0
    for _, item in every("delivered"):
        delivered |= item
    for later, state in resumed:
        for earlier, items in confirmed:
            if earlier < later and (lost := items & delivered & ~state):
                end(1, f"{later:x} lacks {lost.bit_count()} messages that {earlier:x} confirmed")
    need(delivered, "nothing was delivered")
    end(0, f"{delivered.bit_count()} delivered, {len(resumed)} resumes, and none lacks any")


def drive() -> None:
    seed = int(os.environ.get("SEED", random.getrandbits(32)))
    print("seed", seed)
    random.seed(seed)
    hosts = found(MACHINES)
    counter = Program(hosts[0], "count")
    for index, host in enumerate(hosts):
        Program(host, "send", str(index))
    need(until(lambda: counter.events("confirms"), 60), "no counter: " + counter.log.read_text())
    for _ in range(int(os.environ.get("ROUNDS", 20))):
        time.sleep(random.uniform(3, 4))
        heir = random.choice([one for one in hosts if one is not counter.host])
        counter = fail_over(
            counter, heir, random.choice(["cut", "cut", "agent", "machine", "none"])
        )
    time.sleep(3)
    check()


match sys.argv[1:]:
    case [folder, "count"]:
        count(folder)
    case [folder, "send", index]:
        send(folder, int(index))
    case _:
        drive()
