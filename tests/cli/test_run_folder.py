"""What may happen to a run folder, and what can be learnt from one alone."""

import os
import shlex
import signal
import subprocess
from pathlib import Path

import pytest
import tomllib
from conftest import BIN, PATIENCE, eventually


def run_folder(shell):
    return Path(shell.fleet()["run_dir"]) / "m0"


@pytest.mark.parametrize("size", [0, 8192])
@pytest.mark.parametrize("name", ["worker-0.mailbox", "state"])
def test_an_agent_outlives_a_file_that_a_worker_cuts_short(shell, name, size):
    shell.boot("--machines 1 --workers 3")
    shell.run("publish --as w0 before")
    reader = shell.listener("w0")
    reader.send_signal(signal.SIGSTOP)
    os.truncate(run_folder(shell) / name, size)
    shell.run("send --as w1 --to w0 --timeout 300ms", None, stdin=b"lost\n")
    reader.kill()
    # With no `state` nothing can be looked up, and so no log ruled out.
    shell.run("publish --as w2 after" + " --replace" * (name == "state"))
    assert shell.agents["m0"].poll() is None


@pytest.mark.skipif(bool(os.environ.get("SANITIZERS")), reason="they report it themselves")
def test_any_other_bus_error_still_ends_an_agent(shell):
    shell.boot("--machines 1")
    shell.agents["m0"].send_signal(signal.SIGBUS)
    assert shell.agents["m0"].finish() == -signal.SIGBUS


def test_show_prints_the_settings_in_force(shell):
    def shown():
        shell.run(f"fleet show -f {run_folder(shell)}")
        return tomllib.loads(shell.last.stdout.decode())

    access = f"--agent-user {os.geteuid()} --worker-group {os.getegid()}"
    shell.boot(f"--machines 1 --agent-memory 512MiB --remove-after 7s {access}")
    assert shown()["settings"] == shell.fleet()["settings"]
    assert shown()["access"] == shell.fleet()["access"]
    edited = shell.folder / "edited"
    edited.write_text((shell.folder / "fleet.toml").read_text().replace('"7 s"', '"8 s"'))
    edited.rename(shell.folder / "fleet.toml")
    eventually(lambda: shown()["settings"]["remove_after"] == "8 s")


@pytest.mark.skipif(os.geteuid() != 0, reason="it needs a /run of its own")
def test_a_worker_with_no_fleet_finds_the_folder_that_a_later_agent_makes(shell):
    shell.run("init --machines 1 --run-dir /run/hearsay")
    programs = shlex.quote(str(BIN))
    script = f"""
        mount -t tmpfs -o mode=755 run /run && mount -t tmpfs shm /dev/shm || exit
        {programs}/joining_worker '' early </dev/null & worker=$!
        until grep -qs nanosleep /proc/$worker/wchan; do kill -0 $worker || exit; done
        {programs}/hearsay agent & agent=$!
        wait $worker; code=$?
        kill $agent; wait $agent
        exit $code"""
    subprocess.run(
        ["unshare", "--mount", "sh", "-c", script], check=True, timeout=PATIENCE, **shell.options
    )
