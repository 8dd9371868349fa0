"""The programs in examples/."""

import re
import signal
import time

import pytest
from conftest import eventually


class Scene:
    """w1 sends its state to w2 and w3 in turn, and the coordinator is w0."""

    def __init__(self, shell):
        # A stopped keeper must stay in the answers, or the coordinator would never ask it.
        shell.boot("--machines 4 --workers 4 --silence-threshold 10min")
        self.shell = shell
        self.keepers = {name: self.worker(name) for name in ["w2", "w3"]}
        self.coordinator = shell.start("fleet.toml w0", "example_coordinator")
        self.coordinator.wait_for("watching 4 workers")
        self.subject = self.worker("w1 w2 w3")
        self.subject.wait_for("sent state 6 ")
        shell.until("silent")

    def worker(self, arguments):
        return self.shell.start("fleet.toml " + arguments, "example_worker")

    def kill_subject(self):
        """Returns the last state that it sent, and to whom."""
        self.subject.kill()
        self.subject.wait()
        state, keeper = re.findall(r"sent state (\d+) to worker (\d)", self.subject.text())[-1]
        return int(state), "w" + keeper

    def recovered(self):
        self.coordinator.wait_for("recovered w1")
        found = re.search(r"recovered w1 at state (\d+) from (\w+)", self.coordinator.text())
        return int(found[1]), found[2]


def saved_on(shell, worker):
    published = shell.json(f"freshest {worker}", None)["published"]
    return published["machines"] if published else []


def other(keeper):
    return "w2" if keeper == "w3" else "w3"


@pytest.mark.parametrize("restart", [False, True])
def test_the_coordinator_recovers_the_last_state_from_the_first_keeper(shell, restart):
    scene = Scene(shell)
    state, keeper = scene.kill_subject()
    if restart:
        scene.worker("w1 w2 w3")
    # The kill may fall between a send and the line that reports it.
    assert scene.recovered() in [(state, keeper), (state + 1, other(keeper))]


def test_the_coordinator_falls_back_when_the_first_keeper_does_not_answer(shell):
    def first_keeper():
        """Nothing until the keepers of the last two states are known, which may take a second."""
        keepers = shell.json("freshest w1", None)["keepers"]
        counts = [keeper["send_count"] for keeper in keepers]
        return counts in ([state, state - 1], [state + 1, state]) and keepers[0]

    scene = Scene(shell)
    scene.coordinator.send_signal(signal.SIGSTOP)
    state, _ = scene.kill_subject()
    last = eventually(first_keeper)
    scene.keepers[last["worker"]].send_signal(signal.SIGSTOP)
    scene.coordinator.send_signal(signal.SIGCONT)
    assert scene.recovered() == (last["send_count"] - 1, other(last["worker"]))
    asked = re.findall(r"asking (\w+)", scene.coordinator.text())
    assert asked[:2] == [last["worker"], other(last["worker"])]


def test_the_coordinator_fetches_the_published_state_of_the_life_that_died(shell):
    shell.boot("--machines 3 --workers 2")
    coordinator = shell.start("fleet.toml w0", "example_coordinator")
    subject = shell.start("fleet.toml w1 --publish", "example_worker")
    subject.wait_for("published state 30\n")
    coordinator.wait_for("watching 2 workers")
    subject.kill()
    subject.wait()
    shell.start("fleet.toml w1 --publish", "example_worker")
    last = int(subject.text().split()[-1])
    # On a busy host it may also have been taken for dead earlier, while it was only slow.
    eventually(lambda: re.search(f"w1 at state ({last}|{last + 1}) from its", coordinator.text()))


def test_the_health_check_tells_healthy_from_silent_from_unknown(shell):
    def check(code):
        return shell.until("fleet.toml", code, "example_health_check")

    shell.boot("--machines 2")
    workers = [shell.start(f"fleet.toml {name}", "example_worker") for name in ["w0", "w1"]]
    eventually(lambda: shell.cause("w0") == shell.cause("w1") == "none")
    assert "OK: all 2 workers" in check(0)
    workers[1].terminate()
    assert workers[1].finish() == 0
    assert "w1 on m1: closed" in check(2)
    for agent in shell.agents.values():
        agent.kill()
    assert "UNKNOWN" in check(3)


def test_the_coordinator_looks_again_when_a_worker_that_was_only_unheard_has_crashed(shell):
    def published():
        return int(re.findall(r"state (\d+)\n", subject.text())[-1])

    shell.boot("--machines 4 --workers 2")
    coordinator = shell.start("fleet.toml w0", "example_coordinator")
    subject = shell.start("fleet.toml w1 --publish", "example_worker")
    coordinator.wait_for("watching 2 workers")
    # A fetch succeeds as soon as m1 alone has a version.
    eventually(lambda: len(saved_on(shell, "w1")) == 3)
    shell.agents["m1"].send_signal(signal.SIGSTOP)
    eventually(lambda: shell.cause("w1") == "machine_unheard")
    coordinator.wait_for("recovered w1")
    stale = published()
    eventually(lambda: published() > stale + 2)
    subject.kill()
    subject.wait()
    shell.agents["m1"].send_signal(signal.SIGCONT)
    last = published()
    eventually(lambda: re.search(f" ({last}|{last + 1}) from its agents\n$", coordinator.text()))


def test_keepers_take_the_states_of_a_restarted_peer_and_still_have_its_last_life(shell):
    scene = Scene(shell)
    scene.coordinator.send_signal(signal.SIGSTOP)
    first, _ = scene.kill_subject()
    scene.subject = scene.worker("w1 w2 w3")
    scene.subject.wait_for(f"sent state {first + 6} ")
    second, _ = scene.kill_subject()
    eventually(lambda: shell.cause("w1") == "crashed")
    scene.coordinator.send_signal(signal.SIGCONT)
    eventually(lambda: scene.coordinator.text().count("recovered w1") == 2)
    states = sorted(map(int, re.findall(r"recovered w1 at state (\d+)", scene.coordinator.text())))
    assert states[0] in (first, first + 1) and states[1] in (second, second + 1)


@pytest.mark.parametrize("is_heard", [True, False])
def test_the_coordinator_recovers_a_life_that_began_and_ended_while_it_did_not_look(
    shell, is_heard
):
    def live():
        subject = shell.start("fleet.toml w1 --publish", "example_worker")
        subject.wait_for("published state 3\n")
        return subject

    def end(subject):
        subject.kill()
        subject.wait()

    shell.boot("--machines 4 --workers 2 --silence-threshold 10min")
    subject = live()
    shell.until("fetch w1")
    coordinator = shell.start("fleet.toml w0", "example_coordinator")
    coordinator.wait_for("watching 2 workers")
    coordinator.send_signal(signal.SIGSTOP)
    if not is_heard:
        shell.agents["m0"].send_signal(signal.SIGSTOP)
    end(subject)
    end(live())
    live()
    shell.agents["m0"].send_signal(signal.SIGCONT)
    coordinator.send_signal(signal.SIGCONT)
    eventually(lambda: len(re.findall("(recovered|lost the state of) w1", coordinator.text())) >= 2)


def test_the_coordinator_waits_for_a_state_that_is_out_of_reach(shell):
    def keepers():
        machines = saved_on(shell, "w6")
        return len(machines) == 3 and machines

    shell.boot("--machines 7 --workers 7")
    subject = shell.start("fleet.toml w6 --publish", "example_worker")
    away = eventually(keepers)
    name = next(f"w{index}" for index in range(6) if f"m{index}" not in away)
    coordinator = shell.start(f"fleet.toml {name}", "example_coordinator")
    coordinator.wait_for("watching 7 workers")
    for machine in away:
        shell.agents[machine].send_signal(signal.SIGSTOP)
    subject.kill()
    time.sleep(15)  # It used to give up after 10 s.
    for machine in away:
        shell.agents[machine].send_signal(signal.SIGCONT)
    eventually(
        lambda: re.search(r"recovered w6 at state \d+ from its agents\n", coordinator.text())
    )
    assert "lost the state" not in coordinator.text()


def test_the_coordinator_asks_a_keeper_again_that_was_away(shell):
    shell.boot("--machines 3 --workers 3")
    shell.start("fleet.toml w2", "example_worker")
    subject = shell.start("fleet.toml w1 w2", "example_worker")
    coordinator = shell.start("fleet.toml w0", "example_coordinator")
    coordinator.wait_for("watching 3 workers")
    eventually(lambda: shell.json("freshest w1", None)["keepers"])
    shell.agents["m2"].kill()
    shell.agents["m2"].wait()
    subject.kill()
    coordinator.wait_for("the state of w1")
    shell.start_agents("m2")
    eventually(lambda: re.search("(lost the state of|recovered) w1", coordinator.text()))
    assert "lost the state of w1" not in coordinator.text()


def test_the_coordinator_calls_a_state_lost_that_nobody_keeps(shell):
    shell.boot("--machines 2 --workers 2")
    subject = shell.start("fleet.toml w1", "example_worker")
    coordinator = shell.start("fleet.toml w0", "example_coordinator")
    coordinator.wait_for("watching 2 workers")
    eventually(lambda: shell.cause("w1") == "none")
    subject.kill()
    coordinator.wait_for("lost the state of w1")


def test_the_coordinator_recovers_lives_that_published_while_its_agent_was_down(shell):
    def live(name, count):
        subject = shell.start(f"fleet.toml {name} --publish", "example_worker")
        subject.wait_for(f"published state {count}\n")
        return subject

    def end(name, subject):
        life = shell.json(f"why {name} -m m{name[1]}", None)["incarnation"]
        subject.kill()
        subject.wait()
        fetch = f"fetch {name} -m m3 --incarnation {life}"
        return f"recovered {name} at state {shell.until(fetch)} "

    def amid_idle_lives(name):
        def idle():
            for _ in range(4):
                shell.run(f"receive --as {name} --timeout 1ms", None)

        idle()
        line = end(name, live(name, 20))
        idle()
        return line

    shell.boot("--machines 5 --workers 3")
    first = live("w1", 3)
    coordinator = shell.start("fleet.toml w0", "example_coordinator")
    coordinator.wait_for("watching 3 workers")
    shell.agents["m0"].terminate()
    shell.agents["m0"].wait()
    lines = [end("w1", first), amid_idle_lives("w1"), end("w2", live("w2", 20))]
    live("w1", 1)
    live("w2", 1)
    shell.start_agents("m0")
    eventually(lambda: all(line in coordinator.text() for line in lines))


def test_the_coordinator_doubts_a_state_while_a_later_ones_keeper_is_silent(shell):
    def best_keeper():
        keepers = shell.json("freshest w1 -m m0", None)["keepers"]
        sent = shell.json("status -m m1", None)["metrics"]["messages_sent"]
        return [one["send_count"] for one in keepers] == [sent, sent - 1, sent - 2] and keepers[0]

    shell.boot("--machines 5 --workers 5")
    keepers = {f"w{n}": shell.start(f"fleet.toml w{n}", "example_worker") for n in [2, 3, 4]}
    subject = shell.start("fleet.toml w1 w2 w3 w4", "example_worker")
    subject.wait_for("sent state 20 ")
    subject.kill()
    eventually(lambda: shell.cause("w1") == "crashed")
    best = eventually(best_keeper)
    keepers[best["worker"]].send_signal(signal.SIGSTOP)
    eventually(lambda: shell.json("freshest w1 -m m0", None)["lost_reader"])
    coordinator = shell.start("fleet.toml w0", "example_coordinator")
    coordinator.wait_for("recovered w1")
    assert "a newer one may be out of reach" in coordinator.text()
    eventually(lambda: coordinator.text().count("asking") >= 4)
    states = [int(state) for state in re.findall(r"w1 at state (\d+)", coordinator.text())]
    assert states == sorted(states)
    # The best comes back between a question to the runner-up and its answer.
    runner_up = keepers[re.findall(r"at state \d+ from (w\d)", coordinator.text())[-1]]
    runner_up.send_signal(signal.SIGSTOP)
    asked = coordinator.text().count("asking")
    eventually(lambda: coordinator.text().count("asking") > asked)
    keepers[best["worker"]].send_signal(signal.SIGCONT)
    eventually(lambda: shell.cause(best["worker"]) == "none")
    time.sleep(0.15)  # A turn of the coordinator's loop.
    runner_up.send_signal(signal.SIGCONT)
    coordinator.wait_for(f"recovered w1 at state {best['send_count']} from {best['worker']}\n")
