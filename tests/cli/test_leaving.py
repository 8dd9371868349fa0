"""A leave without --force evicts no worker, and loses no message."""

import shutil
import signal
from pathlib import Path

from conftest import eventually
from test_joining import found, join, kill, leave, machines, power_off
from test_stale_names import keep_open, work


def found_with_joiner(shell):
    found(shell, "--machines 3 --workers 1 --delivery-timeout 10min")
    join(shell, "x")


def test_it_waits_for_a_worker_that_drains(shell):
    found_with_joiner(shell)
    worker = keep_open(shell, "x", "a", "drain")
    leaving = shell.start("leave -m x")
    assert "is open" in shell.run("leave -m x --timeout 3s", 1)
    worker.stdin.close()
    assert (worker.finish(), leaving.finish()) == (0, 0)


def test_no_second_of_three_may_stop_while_an_agent_waits_for_its_draining_worker(shell):
    found(shell, "--machines 3 --workers 3")
    shell.run("fleet mark optional w2")
    eventually(lambda: shell.json("why w2 -m m2", None).get("optional"))
    keep_open(shell, "m2", "w2", "drain")
    shell.until("status -m m1 --safe-to-stop")
    shell.agents["m2"].terminate()
    shell.agents["m2"].wait_for("stopping")
    shell.run("status -m m1 --safe-to-stop", 1)


def test_it_refuses_while_a_message_is_unread(shell):
    found_with_joiner(shell)
    worker = keep_open(shell, "x", "a")
    eventually(lambda: shell.cause("a") is not None)
    shell.start("send --as w0 --to a text")
    eventually(lambda: shell.json("why a -m x", None).get("unread"))
    worker.stdin.close()
    worker.finish()
    assert "1 unread message" in shell.run("leave -m x", 1)


def test_it_refuses_while_a_message_is_unsent(shell):
    found_with_joiner(shell)
    worker = keep_open(shell, "x", "a", "send")
    worker.send_signal(signal.SIGKILL)
    eventually(lambda: shell.cause("a", "x") == "crashed")
    assert "messages to send" in shell.run("leave -m x --timeout 5s", 1)
    assert "text" in shell.run("receive --as w0 --count 1")
    shell.run("leave -m x")


def test_the_agent_drops_an_order_once_a_worker_has_opened(shell):
    found_with_joiner(shell)
    worker = keep_open(shell, "x", "a")
    folder = Path(shell.fleet()["run_dir"]) / "x"
    (folder / "draft").write_text("if idle\n")
    (folder / "draft").rename(folder / "leave")
    eventually(lambda: not (folder / "leave").exists())
    worker.stdin.close()
    assert worker.finish() == 0
    work(shell, "x", "a")


def test_a_run_folder_that_is_removed_is_no_success(shell):
    found_with_joiner(shell)
    folder = Path(shell.fleet()["run_dir"]) / "x"
    leaving = shell.start("leave -m x")
    eventually(lambda: (folder / "leave").exists() or leaving.poll() is not None)
    kill(shell, "x")
    shutil.rmtree(folder, ignore_errors=True)
    if leaving.finish() == 0:
        eventually(lambda: "\nx = " not in shell.run("fleet show -m m0", None))


def test_machines_that_stop_after_a_refused_leave_are_no_outage(shell):
    found(shell, "--machines 5 --workers 0 --remove-after 5s")
    nodes = [f"n{number}" for number in range(6)]
    join(shell, *nodes)
    for node in nodes:
        keep_open(shell, node, f"on-{node}")
    for hook in [shell.start(f"leave --stopping -m {node}") for node in nodes]:
        assert hook.finish() == 1
    for node in nodes:
        power_off(shell, node)
    eventually(lambda: machines(shell, "m0") == 5)
    shell.wait_until_all_heard()


def test_a_machine_that_joins_again_takes_the_settings_that_it_missed(shell):
    found(shell, "--machines 3 --workers 0 --state-retention 1h")
    join(shell, "a")
    leave(shell, "a")
    file = shell.folder / "fleet.toml"
    file.with_name("new").write_text(file.read_text().replace("\nstate_retention", "\n# "))
    file.with_name("new").rename(file)
    shell.agents["m0"].wait_for("took up the changed fleet file")
    join(shell, "a")
    assert "\nstate_retention" not in (shell.folder / "fleet.state/a/fleet.toml").read_text()
    assert "\nstate_retention" in (shell.folder / "fleet.state/a/fleet.toml.old").read_text()
