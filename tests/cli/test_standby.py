"""A successor that stands by while the machine's agent serves."""

import os
import shutil
import signal
import subprocess
from pathlib import Path

import pytest
from conftest import BIN, Shell, eventually
from test_joining import found, join, machines, start_joiner


def stand_by(shell: Shell, more: str = "-m m0"):
    standby = shell.start(f"agent --stand-by {more}")
    standby.wait_for("standing by\n")
    return standby


def server(shell: Shell, machine: str = "m0") -> int | None:
    return shell.json(f"status -m {machine}", None).get("pid")


def hand_over(shell: Shell, standby, machine: str = "m0", number: int = signal.SIGTERM) -> None:
    assert server(shell, machine) == shell.agents[machine].pid
    shell.agents[machine].send_signal(number)
    assert shell.agents[machine].finish() in (0, -signal.SIGKILL)
    shell.agents[machine] = standby
    standby.wait_for("serving\n")
    eventually(lambda: server(shell, machine) == standby.pid)


def assert_undisturbed(shell: Shell, fleet: str = "fleet.toml") -> None:
    assert shell.json(f"status -m m0 -f {fleet}", None)["pid"] == shell.agents["m0"].pid
    shell.run(f"publish -f {fleet} --as w0 served")


def edit(file: Path, old: str, new: str) -> None:
    assert old in file.read_text()
    file.with_suffix(".new").write_text(file.read_text().replace(old, new, 1))
    file.with_suffix(".new").rename(file)


def test_an_open_worker_gets_every_message_through_a_stop_and_a_kill(shell):
    shell.boot("--machines 3")
    reader = shell.listener("w0")
    for count, number in enumerate([signal.SIGTERM, signal.SIGKILL, signal.SIGTERM]):
        standby = stand_by(shell)
        shell.run("send --as w1 --to w0", stdin=b"before%d\n" % count)
        hand_over(shell, standby, number=number)
        shell.run("send --as w1 --to w0", stdin=b"after%d\n" % count)
        assert standby.text() == "standing by\nserving\n"
    expected = [f"{when}{count}" for count in range(3) for when in ("before", "after")]
    assert [line.split()[-1] for line in reader.text().splitlines()] == expected


def test_with_no_agent_it_only_starts(shell):
    shell.run("init --machines 1")
    shell.agents["m0"] = shell.start("agent --stand-by")
    shell.agents["m0"].wait_for("serving\n")
    assert shell.agents["m0"].text() == "serving\n"
    assert_undisturbed(shell)


def test_there_is_one_standby_at_a_time_and_its_end_changes_nothing(shell):
    shell.boot("--machines 1")
    for number, code in [(signal.SIGTERM, 0), (signal.SIGKILL, -signal.SIGKILL)]:
        standby = stand_by(shell)
        assert "a standby of machine m0 is already running" in shell.run("agent --stand-by", 6)
        standby.send_signal(number)
        assert standby.finish() == code and "error" not in standby.err.read_text()
        assert_undisturbed(shell)
    hand_over(shell, stand_by(shell))


@pytest.mark.parametrize(
    "old, new, cause",
    [
        ("[machines]", "[machines", "other.toml"),
        ('key_file = "fleet.key"', 'key_file = "absent.key"', "absent.key"),
        ('state_dir = "fleet.state"', 'state_dir = "/dev/null/state"', "/dev/null"),
        ("[settings]", '[settings]\nmax_message_bytes = "64 KiB"', "max_message_bytes was"),
        ("[settings]", '[settings]\nagent_memory = "16 MiB"', "agent_memory"),
        ("[settings]", '[access]\nagent_user = "61000"\n[settings]', "agent_user"),
        ("id = 0,", 'id = 0, listen = "192.0.2.9:7400",', "192.0.2.9"),
        ("id = 0,", 'id = 0, metrics = "192.0.2.9:9400",', "192.0.2.9"),
        (None, "0123456789abcdef", "would evict its workers"),
    ],
)
def test_a_successor_that_could_not_start_says_why_and_is_never_ready(shell, old, new, cause):
    shell.boot("--machines 1 --remove-after 1h")
    other = Path(shutil.copy(shell.folder / "fleet.toml", shell.folder / "other.toml"))
    edit(other, old or shell.fleet()["id"], new)
    assert cause in shell.run("agent --stand-by -f other.toml", None)
    assert shell.last.returncode != 0 and not shell.last.stdout
    assert_undisturbed(shell)


def test_a_release_that_lacks_the_fleets_level_is_never_ready(shell):
    shell.boot("--machines 1")
    record = shell.folder / "fleet.state" / "m0" / "record"
    shutil.copytree(record.parent, shell.folder / "later" / "m0")
    # The format and its complement follow the magic, around the fleet's id.
    later = bytearray(record.read_bytes())
    later[8:12], later[20:24] = (99).to_bytes(4, "little"), (~99).to_bytes(4, "little", signed=True)
    (shell.folder / "later" / "m0" / "record").write_bytes(later)
    other = Path(shutil.copy(shell.folder / "fleet.toml", shell.folder / "other.toml"))
    edit(other, '"fleet.state"', '"later"')
    assert "format 99" in shell.run("agent --stand-by -f other.toml", None)
    assert_undisturbed(shell)


@pytest.mark.skipif(os.geteuid() != 0, reason="it needs a file system of its own")
def test_a_full_run_folder_is_told_before_the_old_agent_stops(shell):
    script = """
        mkdir run; mount -t tmpfs -o size=128m,mode=755 run run
        hearsay init --machines 1 --run-dir $PWD/run
        hearsay agent & trap "kill $!" EXIT
        hearsay publish --as w0 before
        cat /dev/zero >run/filler || true
        hearsay agent --stand-by 2>&1 | grep 'run/m0 is full'
        hearsay publish --as w0 after"""
    argv = ["unshare", "--mount", "sh", "-ec", f"PATH={BIN}:$PATH {script}"]
    subprocess.run(argv, check=True, timeout=60, **shell.options)


def test_it_follows_the_files_while_it_waits(shell):
    shell.boot("--machines 1 --remove-after 1h")
    standby = stand_by(shell)
    edit(shell.folder / "fleet.toml", '"1 h"', '"2 h"')
    hand_over(shell, standby)
    assert '"2 h"' in shell.run(f"fleet show -f {shell.fleet()['run_dir']}/m0")
    assert "changed fleet file" not in standby.err.read_text()

    standby = stand_by(shell)
    (shell.folder / "fleet.key").write_text("no key")
    assert standby.finish() != 0 and "fleet.key" in standby.err.read_text()
    assert_undisturbed(shell)


def test_a_joined_machine_stays_for_its_standby_which_does_not_undo_a_leave(shell):
    found(shell, "--machines 3")
    join(shell, "a")

    def successor():
        old = shell.agents["a"]
        standby, shell.agents["a"] = start_joiner(shell, "a", more="--stand-by"), old
        standby.wait_for("standing by\n")
        return standby

    standby = successor()
    assert "stays" in shell.run("leave -m a --stopping")
    hand_over(shell, standby, "a")
    shell.wait_until_all_heard()
    standby = successor()
    assert "has left" in shell.run("leave -m a")
    assert standby.finish() != 0 and "nothing is left to take over" in standby.err.read_text()
    eventually(lambda: machines(shell, "m0") == 3)


def test_up_upgrades_to_the_installed_program_or_leaves_the_agents_running(shell):
    def install(script: str) -> None:
        program.unlink()
        program.write_text(f"#!/bin/sh\n{script}\n")
        program.chmod(0o755)
        up.send_signal(signal.SIGUSR2)

    shell.run("init --machines 3")
    program = Path(shutil.copy(BIN / "hearsay", shell.folder))
    up = shell.agents["up"] = shell.start("up", program)
    up.wait_for("Press Ctrl-C")
    reader = shell.listener("w0")
    old = {server(shell, name) for name in ("m0", "m1", "m2")}
    install("exit 1")
    up.wait_for("the upgrade stops at m0")
    assert {server(shell, name) for name in ("m0", "m1", "m2")} == old

    install(f'echo $$ >>started; exec {BIN}/hearsay "$@"')
    up.wait_for("Every agent has been upgraded")
    new = [str(server(shell, name)) for name in ("m0", "m1", "m2")]
    assert new == (shell.folder / "started").read_text().split()
    shell.run("send --as w1 --to w0", stdin=b"upgraded\n")
    reader.wait_for("upgraded")
    up.terminate()
    assert up.finish() == 0 and "exited" not in up.err.read_text()
