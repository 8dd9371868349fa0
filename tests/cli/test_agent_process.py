"""The agent as a process: its ports, its stop, and the hosts and containers that it runs on."""

import contextlib
import os
import shutil
import socket
import time
import uuid
from http.client import HTTPConnection
from pathlib import Path

import pytest
from conftest import BIN, eventually

needs_root = pytest.mark.skipif(os.geteuid() != 0, reason="it mounts")
unsanitized = pytest.mark.skipif(bool(os.environ.get("SANITIZERS")), reason="a sanitizer's runtime")


def readiness(address):
    try:
        connection = HTTPConnection(address, timeout=30)
        connection.request("GET", "/ready")
        reply = connection.getresponse()
        return reply.status, reply.read().decode()
    except OSError:
        return None


def address_of(shell, machine, key):
    return shell.fleet()["machines"][machine][key]


def replace(file, text):
    file.with_suffix(".new").write_text(text)
    file.with_suffix(".new").rename(file)


def in_namespace(shell, script, options="--mount"):
    return shell.start(f"{options} sh -ec '{script}'", shutil.which("unshare"))


@unsanitized
def test_behind_a_hung_disk_a_stop_is_shown_and_has_an_end(shell):
    shell.run("init --metrics")
    hangs = shell.folder / "hangs"
    disk = BIN.parent / "lib/libmock_disk.so"
    line = f"LD_PRELOAD={disk} MOCK_DISK_HANGS={hangs} {BIN}/hearsay agent"
    agent = shell.agents["m0"] = shell.start(line, shutil.which("env"))
    shell.until("publish --as w0 one")
    hangs.touch()
    shell.start("publish --as w0 two")
    eventually((shell.folder / "hangs.waiting").exists)
    agent.terminate()
    agent.wait_for("the stop waits for the disk")
    assert readiness(address_of(shell, "m0", "metrics")) == (
        503,
        "not ready: the agent is stopping\n",
    )
    assert agent.finish() == 7 and "has not answered for 10 s" in agent.err.read_text()


def test_an_agent_ends_while_reading_its_fleet_file_hangs(shell):
    shell.boot("--machines 1")
    file = shell.folder / "fleet.toml"
    text = file.read_text()
    os.mkfifo(shell.folder / "pipe")
    (shell.folder / "pipe").rename(file)
    # This returns once the agent has opened it too.
    with file.open("wb"):
        replace(file, text)
        shell.agents["m0"].terminate()
        assert shell.agents["m0"].finish() == 0


def test_an_agent_whose_start_hangs_says_so_and_can_be_stopped(shell):
    shell.run("init")
    (shell.folder / "fleet.key").unlink()
    os.mkfifo(shell.folder / "fleet.key", 0o600)
    agent = shell.start("agent")
    agent.wait_for("the start waits for")
    agent.terminate()
    assert agent.finish() == 7


@pytest.mark.skipif(os.geteuid() != 0, reason="only root may raise a priority")
def test_an_agent_outranks_workers_from_its_start_and_a_scrape_does_not(shell):
    shell.run("init --machines 1 --metrics")
    file = shell.folder / "fleet.key"
    key = file.read_bytes()
    file.unlink()
    os.mkfifo(file, 0o600)
    agent = shell.start("agent", preexec_fn=lambda: os.setpriority(os.PRIO_PROCESS, 0, 0))
    shell.agents["m0"] = agent

    def priorities(name):
        tasks = Path(f"/proc/{agent.pid}/task").iterdir()
        with contextlib.suppress(OSError):  # A thread has just ended.
            named = [task for task in tasks if (task / "comm").read_text().strip() == name]
            return {os.getpriority(os.PRIO_PROCESS, int(task.name)) for task in named}

    with file.open("wb") as pipe:
        assert eventually(lambda: priorities("hearsay-agent")) == {-10}
        pipe.write(key)
    assert eventually(lambda: priorities("hearsay-http")) == {0}


@pytest.mark.skipif(os.geteuid() != 0, reason="only root may raise a priority")
def test_an_agent_weighs_as_much_as_all_of_its_workers(shell):
    shell.run("init --machines 1 --workers 40 --agent-memory 1GiB")
    agent = shell.start("agent", preexec_fn=lambda: os.setpriority(os.PRIO_PROCESS, 0, 0))
    shell.agents["m0"] = agent

    def highest_priority():
        with contextlib.suppress(OSError):  # A thread has just ended.
            tasks = os.listdir(f"/proc/{agent.pid}/task")
            return min(os.getpriority(os.PRIO_PROCESS, int(task)) for task in tasks)

    eventually(lambda: highest_priority() == -17)


def test_an_agent_that_spins_serves_and_stops_but_never_sleeps(shell):
    shell.run("init --machines 1")
    agent = shell.agents["m0"] = shell.start("agent --spin")
    shell.until("publish --as w0 text")

    def sleeps():
        for task in os.listdir(f"/proc/{agent.pid}/task"):
            with contextlib.suppress(OSError), open(
                f"/proc/{agent.pid}/task/{task}/status"
            ) as file:
                status = dict(line.rstrip("\n").split(":\t", 1) for line in file)
                if status["Name"] == "hearsay-agent":
                    return int(status["voluntary_ctxt_switches"])

    before = sleeps()
    time.sleep(1)
    assert sleeps() - before < 20  # Otherwise it sleeps after each of 40 ticks.
    agent.terminate()
    assert agent.wait() == 0


@pytest.mark.parametrize("key", ["metrics", "address"])
def test_two_agents_of_one_host_can_swap_ports(shell, key):
    shell.run("init --machines 2 --metrics")
    file, late = shell.folder / "fleet.toml", shell.folder / "late.toml"
    shutil.copy(file, late)
    shell.start_agents("m0")
    shell.agents["m1"] = shell.start("agent -m m1 -f late.toml")
    shell.wait_until_all_heard()
    a, b = (f'"{address_of(shell, machine, key)}"' for machine in shell.agents)
    swapped = file.read_text().replace(a, "@").replace(b, a).replace("@", b)
    replace(file, swapped)
    shell.agents["m0"].wait_for("Address already in use")
    replace(late, swapped)
    for machine, agent in reversed(shell.agents.items()):
        agent.wait_for("listening on " + address_of(shell, machine, "address"))
        eventually(lambda: readiness(address_of(shell, machine, "metrics")) == (200, "ready\n"))
    shell.agents["m1"].kill()
    eventually(lambda: readiness(address_of(shell, "m1", "metrics")) is None)


def test_metrics_stay_where_they_are_until_their_new_address_is_free(shell):
    shell.boot("--machines 1 --metrics")
    file, old = shell.folder / "fleet.toml", address_of(shell, "m0", "metrics")
    with socket.socket() as keeper:
        keeper.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        keeper.bind(("127.0.0.1", 0))
        new = "{}:{}".format(*keeper.getsockname())
        with socket.create_server(keeper.getsockname()):
            replace(file, file.read_text().replace(old, new))
            shell.agents["m0"].wait_for("Address already in use")
            assert readiness(old)
        eventually(lambda: readiness(new))
    eventually(lambda: readiness(old) is None)


def test_a_retired_machines_agent_is_found_and_started_without_its_name(shell):
    shell.run("init --host '127.0.0.1:1 name=other' --workers 0")
    name = socket.gethostname()
    shell.run(f"fleet add machine {name} local")
    shell.run(f"fleet retire machine {name}")
    shell.agents[name] = shell.start("agent")
    shell.agents[name].wait_for("listening on")
    assert "no agent" not in shell.run("status --safe-to-stop", 1)


@needs_root
def test_a_container_that_gets_a_new_boot_id_keeps_its_workers(shell):
    def start_container():
        (shell.folder / "id").write_text(f"{uuid.uuid4()}\n")
        script = f"mount --bind id /proc/sys/kernel/random/boot_id; exec {BIN}/hearsay agent"
        shell.agents["m0"] = in_namespace(shell, script)
        shell.agents["m0"].wait_for("listening on")

    shell.run("init")
    if os.statvfs("/dev/shm").f_fsid == 0:
        pytest.skip("before Linux 5.13 a tmpfs has no id")
    start_container()
    receiver = shell.listener("w1", "--count 1")
    shell.agents["m0"].terminate()
    shell.agents["m0"].finish()
    start_container()
    shell.run("send --from w0 --to w1 hello")
    assert receiver.finish() == 0


@needs_root
def test_a_run_folder_that_was_copied_from_another_boot_is_not_taken_over(shell):
    shell.run("init --run-dir run")
    script = f"""PATH={BIN}:$PATH; mkdir run
        boot() {{
          cat /proc/sys/kernel/random/uuid > id; mount -t tmpfs none run; cp -a kept/. run
          hearsay agent 2>> log & until hearsay status; do sleep 0.05; done
          kill $!; wait; cp -a run/. kept
        }}
        mkdir kept; touch id; mount --bind id /proc/sys/kernel/random/boot_id; boot; boot"""
    assert in_namespace(shell, script, "--mount-proc --pid --fork --kill-child").finish() == 0
    assert (shell.folder / "log").read_text().count("the witnesses have recorded this start") == 2


@needs_root
def test_a_run_folder_with_huge_pages_needs_no_more_room(shell):
    shell.run("init --run-dir run --workers 28")
    script = f"""PATH={BIN}:$PATH; mkdir run
        mount -t tmpfs -o size=256M,huge=always none run || exit 77
        hearsay agent & hearsay receive --as w27 --count 1 &
        hearsay send --from w0 --to w27 hello"""
    code = in_namespace(shell, script, "--mount-proc --pid --fork --kill-child").finish()
    if code == 77:
        pytest.skip("this kernel has no huge pages")
    assert code == 0


@unsanitized
def test_an_agent_with_metrics_keeps_to_the_documented_address_space(shell):
    shell.run("init --workers 8 --metrics")
    agent = shell.agents["m0"] = shell.start("agent")
    shell.until("publish --as w0 text")
    assert readiness(address_of(shell, "m0", "metrics"))
    with open(f"/proc/{agent.pid}/status") as status:
        peak = next(int(line.split()[1]) for line in status if line.startswith("VmPeak"))
    assert peak < (600 + 8 * 50) * 1024


def test_the_only_machine_in_service_needs_no_name(shell):
    shell.run("init")
    shell.run("fleet add machine gone 192.0.2.1")
    shell.run("fleet retire machine gone")
    shell.agents["m0"] = shell.start("agent")
    shell.agents["m0"].wait_for("m0 listening on")


@needs_root
def test_a_file_with_a_group_that_comes_later_is_taken_then(shell):
    shell.run("init --agent-user 0")
    groups, file = shell.folder / "group", shell.folder / "fleet.toml"
    groups.touch()
    script = f"mount --bind group /etc/group; exec {BIN}/hearsay agent"
    agent = shell.agents["m0"] = in_namespace(shell, script)
    agent.wait_for("listening on")
    replace(file, file.read_text().replace("[access]", '[access]\nworker_group = "latecomers"'))
    agent.wait_for("is refused")
    groups.write_text("latecomers:x:61100:\n")
    agent.wait_for("took up the changed fleet file")


def test_a_retired_machines_agent_is_not_taken_for_one_that_restarts(shell):
    shell.run("init")
    shell.run("fleet add machine m1 local")
    shell.start_agents("m0", "m1")
    shell.wait_until_all_heard()
    shell.run("fleet retire machine m1")
    shell.agents["m1"].wait_for("took up")
    shell.agents["m0"].terminate()
    shell.agents["m0"].finish()
    assert "m0 is not running" in shell.run("status", 4)
