"""`agent`, `up`, `status`, `dashboard` and `demo`."""

import fcntl
import json
import os
import re
import resource
import signal
import time
from pathlib import Path
from urllib.request import ProxyHandler, build_opener

from conftest import eventually


def is_running(pid):
    try:
        return Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[0] != "Z"
    except (FileNotFoundError, ProcessLookupError):
        return False


def children_of(process):
    return Path(f"/proc/{process.pid}/task/{process.pid}/children").read_text().split()


def test_up_starts_added_machines_and_leaves_nothing_behind(shell):
    up = shell.up("--machines 3")
    assert "already running" in shell.run("up", 6)
    shell.run("agent -m m0", 6)
    shell.run("fleet add machine m3 local")
    shell.until("status -m m3")
    pids = [shell.json(f"status -m m{index}", None)["pid"] for index in range(4)]
    assert len(set(pids)) == 4 and all(map(is_running, pids))

    os.kill(pids[1], signal.SIGKILL)
    up.wait_for("the agent of m1 exited")
    up.send_signal(signal.SIGINT)
    assert up.finish() == 0
    assert not any(map(is_running, pids))
    assert not Path(shell.fleet()["run_dir"]).exists()
    shell.run("status", 4)


def test_up_stops_the_agent_of_a_retired_machine(shell):
    up = shell.up("")
    shell.run("fleet add machine m1 local")
    shell.until("status -m m1")
    shell.run("fleet retire machine m1")
    up.wait_for("the agent of m1 exited with code 0")
    shell.until("status -m m0")


def test_up_lets_a_machine_that_was_retired_meanwhile_hand_on_its_state(shell):
    up = shell.up("--machines 6 --workers 5")
    shell.run("publish --as w0 text")
    up.terminate()
    up.finish()
    shell.run("fleet retire machine m5")
    shell.agents["up"] = shell.start("up")
    shell.agents["up"].wait_for("the agent of m5 exited with code 0")
    assert shell.until("fetch w0") == "text"


def test_an_up_that_fails_to_start_leaves_running_workers_alone(shell):
    shell.boot("--machines 1")
    receiver = shell.listener("w1", "--count 1")
    shell.agents["m0"].terminate()
    shell.agents["m0"].finish()
    (shell.folder / "fleet.key").chmod(0o644)
    shell.run("up", 3)
    (shell.folder / "fleet.key").chmod(0o600)
    shell.start_agents("m0")
    shell.run("send --from w0 --to w1 hello")
    assert receiver.finish() == 0


def test_health_covers_the_workers_of_its_agents_file_and_no_others(shell):
    shell.run("init --workers 1")
    (shell.folder / "older.toml").write_text((shell.folder / "fleet.toml").read_text())
    shell.run("fleet add worker late --on m0")
    shell.run("fleet retire worker w0")
    shell.start_agents("m0")
    late = shell.listener("late")
    shell.until("health -f older.toml")
    shell.until("snapshot -f older.toml")
    late.kill()
    eventually(lambda: "crashed" in shell.run("health -f older.toml", None))
    assert shell.last.returncode == 1


def test_agents_end_when_up_is_killed(shell):
    up = shell.up("--machines 2")
    pids = [shell.json(f"status -m {machine}", None)["pid"] for machine in ["m0", "m1"]]
    up.kill()
    eventually(lambda: not any(map(is_running, pids)))


def test_up_fails_with_the_cause_when_an_agent_cannot_start(shell):
    shell.run("init --machines 2")
    (shell.folder / "fleet.key").chmod(0o644)
    assert "chmod 600" in shell.run("up", 3)
    assert not Path(shell.fleet()["run_dir"]).exists()


def test_status_follows_witnesses_as_they_come_and_go(shell):
    shell.run("init --machines 3")
    shell.start_agents("m0")
    eventually(lambda: "It waits for: m1, m2" in shell.run("status", None))
    assert "m0 waits for the witnesses m1, m2" in shell.run("why w0", 4)
    assert "not finished starting" in shell.run("status --safe-to-stop", 1)

    shell.start_agents("m1", "m2")
    shell.wait_until_all_heard()
    assert "m0 is safe to stop" in shell.until("status --safe-to-stop")
    assert "m0 to m2: direct" in shell.until("status --route m2")
    eventually(lambda: [link["state"] for link in shell.json("status")["links"]] == ["up", "up"])
    assert "frames_sent" in shell.run("status --all")

    shell.agents["m2"].terminate()
    assert shell.agents["m2"].finish() == 0
    eventually(lambda: "Witnesses not heard: m2" in shell.run("status --safe-to-stop", 1))
    shell.until("status --route m2", 1)


def test_one_of_four_is_not_safe_to_stop_while_another_is_down(shell):
    shell.boot("--machines 4")
    shell.until("status -m m0 --safe-to-stop")
    shell.agents["m3"].terminate()
    assert shell.agents["m3"].finish() == 0
    assert "could change the fleet record" in shell.run("status -m m0 --safe-to-stop", 1)


def test_scaling_in_is_called_safe_only_while_fetches_stay_sure(shell):
    shell.boot("--machines 12")
    shell.run("publish --as w0 kept")
    for name in ("m11", "m10", "m9", "m8", "m7", "m6"):
        shell.until(f"status -m {name} --safe-to-stop")
        shell.agents[name].terminate()
        assert shell.agents[name].finish() == 0
    assert shell.run("fetch w0 -m m0") == "kept"
    answer = shell.run("status -m m5 --safe-to-stop", 1)
    assert "5 of 12 machines" in answer and "Start one of m6, m7" in answer


def test_machines_that_have_never_started_need_not_record_the_next_boot(shell):
    shell.boot("--machines 5")
    for index in range(5, 9):
        shell.run(f"fleet add machine m{index} local")
    eventually(lambda: len(shell.json("status -m m0", None)["machines"]) == 9)

    def obstacles():
        return shell.json("status -m m0 --safe-to-stop", 1)["reasons"]

    eventually(lambda: ["4 of 9 machines" in line for line in obstacles()] == [True])


def test_status_does_not_pass_off_a_frozen_agents_answers_as_current(shell):
    shell.boot("--machines 2")
    shell.agents["m0"].send_signal(signal.SIGSTOP)
    eventually(lambda: "has been stalled for" in shell.run("status -m m0", None))
    assert "not reliable" in shell.run("status -m m0 --route m1", 4)


def test_the_dashboard_names_machines_without_workers(shell):
    shell.boot("--machines 3 --workers 1")
    assert "--listen: " in shell.run("dashboard --listen 8470", 2)
    shell.options["env"]["HEARSAY_MACHINE"] = "m1"
    dashboard = shell.start("dashboard --listen 127.0.0.1:0")
    dashboard.wait_for("Ctrl-C")
    url = dashboard.text().split()[2] + "api/fleet"

    def answer():
        return json.load(build_opener(ProxyHandler({})).open(url))

    assert answer()["view"]["machine_name"] == "m1"
    shell.agents["m2"].kill()
    eventually(lambda: [machine["name"] for machine in answer()["unheard_machines"]] == ["m2"])


def test_the_dashboard_names_a_worker_that_its_fleet_file_lacks_and_never_reads_that_again(shell):
    shell.boot("--machines 1 --workers 1")
    copy = shell.folder / "older.toml"
    padding = "#" * 99 + "\n"
    copy.write_text((shell.folder / "fleet.toml").read_text() + padding * 1000)
    dashboard = shell.start(f"dashboard -f {copy} --listen 127.0.0.1:0")
    dashboard.wait_for("Ctrl-C")
    url = dashboard.text().split()[2] + "api/fleet"

    def names():
        history = json.load(build_opener(ProxyHandler({})).open(url))["history"]
        return {incident["name"] for incident in history}

    def bytes_read():
        return int(Path(f"/proc/{dashboard.pid}/io").read_text().split()[1])

    shell.run("fleet add worker extra --on m0")
    shell.listener("extra").kill()
    eventually(lambda: names() == {"extra"})
    before = bytes_read()
    assert [names() for _ in range(10)] == 10 * [{"extra"}]
    assert bytes_read() - before < copy.stat().st_size


def test_the_demo_tells_its_story_and_ends(shell):
    story = shell.run("demo")
    assert re.search(r"store on m0 +\d+ +\d+ +\d+ +\d+ +\.\n", story)
    assert "enrich on m2 crashed" in story
    assert "store on m0 heard from it last" in story
    assert re.search(r"hearsay fetch enrich .*\n +enrich has handled 1 message\n", story)
    assert "dashboard" in story
    assert list(shell.folder.iterdir()) == []


def test_the_kept_demo_can_be_queried_and_cleans_up(shell):
    demo = shell.start("demo --keep")
    demo.wait_for("kill -STOP")
    file = Path(re.search(r"dashboard -f (\S+)", demo.text())[1])
    run_dir = Path(re.search(r'run_dir = "(.*)"', file.read_text())[1])
    shell.until(f"silent -f {file}")
    children = children_of(demo)
    demo.send_signal(signal.SIGINT)
    assert demo.finish() == 0
    assert len(children) == 7 and not any(map(is_running, children))
    assert not file.parent.exists() and not run_dir.exists()


def test_an_agent_works_and_stops_while_nobody_reads_its_log(shell):
    shell.run("init --workers 2")
    unread, log = os.pipe()
    os.write(log, bytes(fcntl.fcntl(log, fcntl.F_GETPIPE_SZ)))
    agent = shell.agents["m0"] = shell.start("agent", stderr=log)
    os.close(log)
    shell.listener("w1")
    shell.run("send --as w0 --to w1", stdin=b"hello\n")
    agent.terminate()
    assert agent.finish() == 0
    os.close(unread)


def test_an_agent_outlives_sighup(shell):
    shell.boot("--workers 1")
    shell.agents["m0"].send_signal(signal.SIGHUP)
    shell.run("fleet add worker later --on m0")
    shell.agents["m0"].wait_for("took up the changed fleet file")
    assert shell.agents["m0"].poll() is None


def test_up_reads_the_fleet_file_again_after_a_passing_error(shell):
    up = shell.up("--machines 1")
    limits = resource.prlimit(up.pid, resource.RLIMIT_NOFILE)
    resource.prlimit(up.pid, resource.RLIMIT_NOFILE, (3, limits[1]))
    shell.run("fleet add machine m1 local")
    time.sleep(1)  # It looks several times a second.
    resource.prlimit(up.pid, resource.RLIMIT_NOFILE, limits)
    shell.until("status -m m1")
