"""Checks the answers that a record cannot judge, against a textbook clock kept beside the fleet.

The modelled workers pass one message at a time, so every row is known at every instant. Meanwhile
their agents are killed, paused and stopped, and carry a load between other workers.
"""

import argparse
import multiprocessing
import random
import select
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
from collections import Counter
from contextlib import ExitStack, suppress
from pathlib import Path

from ports import ports_kept

import hearsay
from hearsay import Cause, ChangeKind, Fate, Stamp, Verdict

MODELLED = 12
LOADED = 4
LARGE = 200_000
PATIENCE = 30
# The targets of docs/benchmarks.md, in seconds.
SILENCE = 1
SHORT_PAUSE = 0.3
LAST_READER = 1
STALEST_ROW = 5
RECOVERY = 5
# For the news of a death to reach every machine.
SPREAD = 0.2


class Findings:
    def __init__(self):
        self.checked = Counter()
        self.failed = Counter()

    def expect(self, rule, got, wanted, about):
        self.checked[rule] += 1
        if got != wanted:
            self.failed[rule] += 1
            if self.failed[rule] <= 3:
                print(f"{rule}: {about}: got {got}, not {wanted}", flush=True)


class Agents:
    def __init__(self, program, fleet, machines, log):
        self.commands = [[program, "agent", "-f", fleet, "-m", f"m{m}"] for m in range(machines)]
        self.log = log
        self.processes = [subprocess.Popen(command, stderr=log) for command in self.commands]
        self.hurt = {}
        self.faults = 0

    def send_signal(self, machine, number):
        if machine in self.hurt:
            return
        self.faults += 1
        self.hurt[machine] = number
        self.processes[machine].send_signal(number)

    def heal(self):
        for machine, number in self.hurt.items():
            if number == signal.SIGSTOP:
                self.processes[machine].send_signal(signal.SIGCONT)
            else:
                self.processes[machine].wait()
                self.processes[machine] = subprocess.Popen(self.commands[machine], stderr=self.log)
        self.hurt.clear()

    def stop(self):
        for process in self.processes:
            process.kill()
            process.wait()


def offer_load(fleet):
    """Gives the agents work, and knowledge that no modelled worker may learn."""
    workers = [hearsay.Worker(fleet, f"w{MODELLED + n}", timeout=PATIENCE) for n in range(LOADED)]
    while True:
        for worker in workers:
            with suppress(hearsay.Retryable):
                worker.try_send(random.choice(workers).id, bytes(200))
            while (message := worker.try_receive()) is not None:
                worker.confirm(message)
            for outcome in worker.outcomes():
                worker.dismiss(outcome)
        time.sleep(0.0005)


def wait_until(condition, seconds):
    deadline = time.monotonic() + seconds
    while not condition() and time.monotonic() < deadline:
        time.sleep(0.01)


class Run:
    def __init__(self, fleet, agents, seed):
        self.fleet = fleet
        self.agents = agents
        self.random = random.Random(seed)
        self.findings = Findings()
        self.workers = [self.open(q) for q in range(MODELLED)]
        self.machine_of = [member.machine for member in self.workers[0].members()]
        self.observers = [hearsay.Observer(fleet, f"m{m}") for m in range(len(agents.processes))]
        self.rows = [self.row_of(q) for q in range(MODELLED)]
        self.restarts = [0] * MODELLED
        self.quiet = None
        self.awaited = None
        self.calling = threading.Lock()
        threading.Thread(target=self.show_life, daemon=True).start()

    def open(self, q):
        manual = hearsay.Confirm.MANUAL
        return hearsay.Worker(
            self.fleet, f"w{q}", confirm=manual, timeout=PATIENCE, news_about=True
        )

    def show_life(self):
        while True:
            with self.calling:
                for worker in self.workers:
                    if worker.id not in (self.quiet, self.awaited):
                        worker.knows(0)
            time.sleep(0.02)

    def go_quiet(self, q):
        with self.calling:
            self.quiet = q
            self.workers[q].knows(0)

    def row_of(self, p):
        return [self.workers[p].knows(q) for q in range(MODELLED + LOADED)]

    def others(self, *excluded):
        return [q for q in range(MODELLED) if q not in excluded]

    def maybe_hurt(self, sender, receiver, share):
        if self.random.random() < share:
            worker = self.random.choice([sender, receiver])
            machine = self.random.choice([self.machine_of[worker]] * 3 + self.machine_of[:1])
            number = self.random.choice([signal.SIGKILL] * 2 + [signal.SIGSTOP, signal.SIGTERM])
            self.agents.send_signal(machine, number)

    def kill_on_arrival(self, receiver):
        """Aims between the agent's steps for one message, where the simulator never kills."""
        moment = time.monotonic() + self.random.uniform(0, 0.0003)
        while time.monotonic() < moment:
            pass
        self.agents.send_signal(self.machine_of[receiver], signal.SIGKILL)

    def wait_on_descriptor(self, worker, interest, take):
        """As an event loop would, which must be asked for calls even while its agent is down."""
        # The descriptor asks only an idle worker for calls, so the other thread must make none.
        self.awaited = worker.id
        heal_at = time.monotonic() + self.random.uniform(0, 0.4)
        while time.monotonic() < heal_at + PATIENCE:
            readable, _, _ = select.select([worker.fileno(interest)], [], [], SILENCE)
            self.findings.expect("fd_turns_readable", bool(readable), True, f"w{worker.id}")
            if result := take():
                self.awaited = None
                return result
            if time.monotonic() > heal_at:
                self.agents.heal()
        raise TimeoutError(f"w{worker.id} waited in vain for {interest!r}")

    def pass_message(self, s, r, hurt_share=0, aim=False):
        sender, receiver = self.workers[s], self.workers[r]
        expect, about = self.findings.expect, f"w{s}->w{r}"
        if self.random.random() < 0.3:
            sender.tick()
        self.maybe_hurt(s, r, hurt_share)
        payload = self.random.randbytes(LARGE if aim else self.random.choice([0, 32, 440, LARGE]))
        sent = sender.send(r, payload, PATIENCE)
        if aim:
            self.kill_on_arrival(r)
        self.maybe_hurt(s, r, hurt_share)
        message = self.wait_on_descriptor(receiver, hearsay.Interest.MESSAGES, receiver.try_receive)
        expect(
            "message_is_the_one_sent", (message.id, message.payload == payload), (sent, True), about
        )
        self.rows[s][s] = message.stamp
        self.check_merge(s, r, message.news)

        self.maybe_hurt(s, r, hurt_share)
        receiver.confirm(message.id)
        outcomes = self.wait_on_descriptor(sender, hearsay.Interest.OUTCOMES, sender.outcomes)
        expect("short_outage_fails_nothing", outcomes, [(sent, sent, Fate.DELIVERED)], about)
        self.agents.heal()
        for p in range(MODELLED):
            row = self.row_of(p)
            self.rows[p][p] = row[p]
            expect("nothing_is_learnt_otherwise", row, self.rows[p], f"w{p} after {about}")
        return message

    def check_merge(self, s, r, news):
        expect, about = self.findings.expect, f"w{s}->w{r}"
        before, sent, after = self.rows[r], self.rows[s], self.row_of(r)
        merged = list(map(max, before, sent))
        merged[r] = after[r]
        if news.exact:
            expect("exact_brings_no_more", after, merged, about)
        else:
            expect("inexact_brings_no_less", list(map(max, after, merged)), after, about)
        newer = sum(sent[q] > before[q] for q in range(len(sent)) if q not in (s, r))
        if news.exact or news.verdict is not Verdict.CANNOT_TELL:
            verdict = Verdict.NEWER if newer else Verdict.NOTHING_NEWER
            expect("news_is_right", (news.verdict, news.count), (verdict, newer), about)
        if news.exact:
            rises = [(q, before[q], sent[q]) for q in range(len(sent)) if sent[q] > before[q]]
            named = [rise for rise in rises if rise[0] not in (s, r)]
            expect("news_is_right", list(news.entries), named, about)
        risen = [(q, before[q], after[q]) for q in range(len(after)) if after[q] > before[q]]
        third = [rise for rise in risen if rise[0] not in (s, r)]
        expect("each_rise_is_named", list(news.entries), third, about)
        self.rows[r] = after

    def recover(self):
        def all_well():
            answers = [observer.silent(SHORT_PAUSE) for observer in self.observers]
            return all(answer.coverage.reliable and not answer.workers for answer in answers)

        wait_until(all_well, RECOVERY)
        self.findings.expect("recovers", all_well(), True, "every observer")

    def check_matrix(self):
        def wrong_cells():
            return [
                (machine, p, q)
                for machine, observer in enumerate(self.observers)
                for p in range(MODELLED)
                for q in self.others(p)
                if observer.knows(p, q).stamp != self.rows[p][q]
            ]

        wait_until(lambda: not wrong_cells(), STALEST_ROW)
        self.findings.expect("rows_settle", wrong_cells(), [], "(machine, p, q)")
        for q in range(MODELLED):
            cells = {p: self.rows[p][q] for p in self.random.sample(self.others(q), 4)}
            answer = self.random.choice(self.observers).known_by(cells, q)
            least, most = min(cells.values()), max(cells.values())
            lagging = sorted(stamp for stamp in cells.values() if stamp < most)
            got = (answer.least, answer.most, [cells[p] for p in answer.lagging])
            self.findings.expect("known_by_is_right", got, (least, most, lagging), f"w{q}")

    def check_short_pause(self, q):
        self.go_quiet(q)
        time.sleep(SHORT_PAUSE)
        self.quiet = None
        until = time.monotonic() + SHORT_PAUSE
        listed = set()
        while time.monotonic() < until:
            listed |= {entry.worker for o in self.observers for entry in o.silent(SILENCE).workers}
            time.sleep(0.01)
        self.findings.expect("short_pause_is_not_listed", listed, set(), f"w{q}")

    def check_freshest(self, q, last, previous=False):
        lost = last.stamp.incarnation
        stamps = [self.rows[p][q] for p in self.others(q)]
        best = max((stamp for stamp in stamps if stamp.incarnation == lost), default=Stamp())
        for machine, observer in enumerate(self.observers):
            answer = observer.freshest(q, previous_incarnation=previous)
            about = f"w{q} on m{machine}, previous: {previous}"
            holder = [(h.worker, h.stamp) for h in answer.holders[:1]]
            reader = [(h.worker, h.send_count) for h in answer.readers[:1]]
            self.findings.expect("best_holder_is_named", holder, [(last.id.receiver, best)], about)
            wanted = [(last.id.receiver, last.send_count)]
            self.findings.expect("last_reader_is_named", reader, wanted, about)

    def check_silence(self, q, cause, quiet_from):
        expect = self.findings.expect
        for machine, observer in enumerate(self.observers):
            about = f"w{q} on m{machine}"
            truly = time.monotonic() - quiet_from
            listed = observer.silent(SILENCE).workers
            got = [(e.worker, e.incarnation, e.cause, e.restarts) for e in listed]
            wanted = [(q, self.workers[q].incarnation, cause, self.restarts[q])]
            expect("silence_has_its_cause", got, wanted, about)
            error = observer.presence(q).silent_for - truly
            expect("silence_has_its_age", abs(error) < SPREAD, True, f"{about}, off by {error}")

    def lose_worker(self):
        """One worker's last messages, its end, and its return."""
        q = self.random.randrange(MODELLED)
        cause = self.random.choice([Cause.CRASHED, Cause.CLOSED, Cause.STALLED])
        self.check_short_pause(q)
        watches = [observer.watch() for observer in self.observers]
        for reader in self.random.sample(self.others(q), 3):
            last = self.pass_message(q, reader)
        self.go_quiet(q)
        quiet_from = time.monotonic()
        if cause is Cause.CRASHED:
            self.workers[q].abandon()
        elif cause is Cause.CLOSED:
            self.workers[q].close()
        time.sleep(LAST_READER)
        self.check_freshest(q, last)
        time.sleep(SPREAD)
        self.check_silence(q, cause, quiet_from)

        if cause is not Cause.STALLED:
            self.workers[q] = self.open(q)
            self.restarts[q] += 1
        self.quiet = None
        self.recover()
        self.check_freshest(q, last, previous=cause is not Cause.STALLED)
        back = ChangeKind.CAME_BACK if cause is Cause.STALLED else ChangeKind.RESTARTED
        wanted = [(q, ChangeKind.WENT_SILENT, cause), (q, back, Cause.NONE)]
        for machine, watch in enumerate(watches):
            got = [(c.worker, c.kind, c.cause) for c in iter(watch.try_next, None)]
            self.findings.expect("watch_tells_each_change", got, wanted, f"m{machine}")

    def play_round(self):
        for count in range(100):
            s, r = self.random.sample(range(MODELLED), 2)
            self.pass_message(s, r, hurt_share=0.04, aim=count % 5 == 0)
        self.recover()
        self.check_matrix()
        self.lose_worker()


def parse_options():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program", help="the hearsay program")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--rounds", type=int, default=6)
    parser.add_argument("--machines", type=int, default=4)
    parser.add_argument("--event-resolution", default="0ms")
    return parser.parse_args()


def play(options, folder):
    with ExitStack() as stack:
        shared = stack.enter_context(tempfile.TemporaryDirectory(prefix="hearsay-", dir="/dev/shm"))
        fleet = folder / "fleet.toml"
        init = f"init --machines {options.machines} --workers {MODELLED + LOADED}".split()
        init += ["--event-resolution", options.event_resolution, "--run-dir", shared, "-f", fleet]
        subprocess.run([options.program, *init], check=True, stdout=subprocess.DEVNULL)
        stack.enter_context(ports_kept(fleet))
        log = stack.enter_context(open(folder / "agents.log", "w"))
        agents = Agents(options.program, fleet, options.machines, log)
        stack.callback(agents.stop)
        load = multiprocessing.Process(target=offer_load, args=[fleet])
        load.start()
        stack.callback(load.kill)

        run = Run(fleet, agents, options.seed)
        for _ in range(options.rounds):
            run.play_round()
        print(f"seed {options.seed}, {agents.faults} faults")
        return run.findings


def main():
    folder = Path(tempfile.mkdtemp(prefix="hearsay-lockstep-"))
    findings = play(parse_options(), folder)
    for rule, count in findings.checked.items():
        print(f"  {rule:28} {count:8} checked {findings.failed[rule]:5} failed")
    if findings.failed:
        sys.exit(f"FAIL: the agents' log is in {folder}")
    shutil.rmtree(folder)


if __name__ == "__main__":
    main()
