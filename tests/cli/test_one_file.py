"""Edits that reach one machine: each agent has its own copy of the fleet file."""

import shutil
import signal
from pathlib import Path

import pytest
import tomllib
from conftest import eventually

MACHINES = [f"m{number}" for number in range(5)]


def start(shell, *machines):
    for machine in machines:
        shell.agents[machine] = shell.start(f"agent -f {machine}.toml -m {machine}")


def kill(shell, *machines):
    for machine in machines:
        agent = shell.agents.pop(machine)
        agent.kill()
        agent.wait()


def power_off(shell, *machines):
    kill(shell, *machines)
    for machine in machines:
        shutil.rmtree(Path(shell.fleet()["run_dir"]) / machine)


def edit_by_hand(shell, machine, old, new):
    file = shell.folder / f"{machine}.toml"
    assert old in file.read_text()
    (shell.folder / "next").write_text(file.read_text().replace(old, new))
    (shell.folder / "next").rename(file)


def shown(shell, machine):
    return tomllib.loads(shell.until(f"fleet show -m {machine}"))


def await_home(shell, worker, home):
    for machine in shell.agents:
        eventually(lambda: shown(shell, machine)["workers"].get(worker, {}).get("machine") == home)


@pytest.fixture(autouse=True)
def fleet(shell):
    shell.run("init --machines 5 --workers 5")
    for machine in MACHINES:
        shutil.copy(shell.folder / "fleet.toml", shell.folder / f"{machine}.toml")
    start(shell, *MACHINES)
    shell.wait_until_all_heard()
    for machine in MACHINES:
        eventually(
            lambda: shell.json(f"status -m {machine}", None)["metrics"]["record_life_admitted"]
        )


def test_edits_on_different_machines_add_up_and_outlast_old_files(shell):
    assert "has taken it up" in shell.run("fleet add worker a --on m3 -f m0.toml")
    shell.run("fleet add worker b --on m3 -f m1.toml")
    await_home(shell, "b", "m3")
    shell.run("fleet mark optional w2 -f m2.toml")
    eventually(lambda: shown(shell, "m3")["workers"]["w2"].get("optional"))
    power_off(shell, "m3")
    start(shell, "m3")
    for worker in "ab":
        shell.until(f"publish -f m3.toml --as {worker} text")
    assert shown(shell, "m3")["workers"]["w2"]["optional"]


def test_a_machine_joins_by_its_own_file_alone(shell):
    shutil.copy(shell.folder / "fleet.toml", shell.folder / "m5.toml")
    shell.run("fleet add machine m5 local -f m5.toml")
    assert "not yet in force" in shell.run("fleet add worker far --on m5 -f m5.toml")
    start(shell, "m5")
    shell.listener("far", "-f m5.toml")
    shell.run("send --from w0 --to far hello")


def test_of_two_rival_moves_one_is_refused_with_all_else_in_its_file(shell):
    place = 'id = 4, machine = "m4"'
    edit_by_hand(shell, "m0", place, 'id = 4, machine = "m0", moves = 1')
    await_home(shell, "w4", "m0")
    rival = 'id = 4, machine = "m1", moves = 1 }\nextra = { id = 5, machine = "m1"'
    edit_by_hand(shell, "m1", place, rival)
    shell.agents["m1"].wait_for("worker w4 is on m0 with moves = 1")
    kill(shell, "m1")
    start(shell, "m1")
    shell.agents["m1"].wait_for("worker w4 is on m0 with moves = 1")
    eventually(lambda: shell.json("status -m m1", None)["metrics"]["files_refused"] == 1)
    line = f"publish -f {shell.fleet()['run_dir']}/m1 --as w4 never --timeout 1s"
    assert "w4 is on machine m0" in shell.run(line, 4)
    assert "extra" not in shown(shell, "m1")["workers"]
    shell.until("publish --as w4 saved")
    assert shell.until("fetch -m m2 w4") == "saved"

    (shell.folder / "m1.toml").write_text(shell.run("fleet show"))
    eventually(lambda: shell.json("status -m m1", None)["metrics"]["files_refused"] == 0)


def test_an_old_file_takes_no_move_back(shell):
    shell.run("fleet move worker w0 --to m1 -f m4.toml")
    await_home(shell, "w0", "m1")
    kill(shell, "m4")
    shutil.copy(shell.folder / "fleet.toml", shell.folder / "m4.toml")
    start(shell, "m4")
    shell.until("publish --as w0 saved")
    assert shell.until("fetch -m m4 w0") == "saved"
    await_home(shell, "w0", "m1")


def move_from_a_machine_without_its_agent(shell):
    shell.run("fleet move worker w4 --to m1 -f m0.toml")
    eventually(lambda: shown(shell, "m1")["workers"]["w4"]["machine"] == "m1")
    refusal = shell.run("receive --as w4 --timeout 1s", 4)
    assert "waits for machine m4 to release worker w4" in refusal and "--force" in refusal


def test_a_moved_worker_opens_only_once_its_old_process_is_evicted(shell):
    old = shell.listener("w4")
    old.send_signal(signal.SIGSTOP)
    shell.run("send --from w0 --to w4 first --timeout 1s", None)
    kill(shell, "m4")
    move_from_a_machine_without_its_agent(shell)
    start(shell, "m4")
    successor = shell.listener("w4")
    shell.until("send --from w0 --to w4 second")
    old.send_signal(signal.SIGCONT)
    assert old.finish() == 8 and old.text() == "" and "second" in successor.text()


@pytest.mark.parametrize("cure", ["boot", "force", "write-off"])
def test_a_worker_leaves_a_dead_machine(shell, cure):
    power_off(shell, "m4")
    move_from_a_machine_without_its_agent(shell)
    if cure == "boot":
        start(shell, "m4")
    elif cure == "force":
        shell.run("fleet move worker w4 --to m1 --force -f m2.toml")
    else:
        shell.run("fleet retire machine m4 -f m2.toml")
        shell.run("fleet write-off m4 -f m2.toml")
    shell.listener("w4")
    shell.until("send --from w0 --to w4 hello")


@pytest.mark.parametrize("are_replaced", [False, True])
def test_only_a_recovery_gives_up_most_of_the_witnesses(shell, are_replaced):
    assert "nothing to recover" in shell.run("fleet recover -m m0", 1)
    shell.until("publish --as w0 before")
    lost = MACHINES[2:]
    power_off(shell, *lost)
    for machine in lost:
        if are_replaced:
            shutil.rmtree(shell.folder / "fleet.state" / machine)
            start(shell, machine)
        else:
            shell.run(f"fleet retire machine {machine} --with-workers -f m0.toml")
            shell.run(f"fleet write-off {machine} --lose-state -f m0.toml")
    assert "not yet in force" in shell.run("fleet add worker late --on m1 -f m0.toml")
    shell.agents["m0"].wait_for("hearsay fleet recover")
    shell.run("fleet show -m m0", 4)
    assert "late" not in tomllib.loads(shell.last.stdout.decode())["workers"]
    assert "Recovered" in shell.run("fleet recover -m m0")
    await_home(shell, "late", "m1")
    assert shell.until("fetch -m m1 w0") == "before"
    shell.until("publish --as late after")


def test_the_running_fleet_can_be_written_over_the_file_that_is_read(shell):
    file = shell.folder / "m1.toml"
    file.write_text("# Ask before you edit.\n" + file.read_text())
    shell.agents["m1"].wait_for("took up the changed fleet file")
    shell.run("fleet add worker extra --on m0 -f m4.toml")
    await_home(shell, "extra", "m0")
    eventually(lambda: "extra" in shown(shell, "m1")["workers"])
    copy = shell.folder / "fleet.state" / "m1" / "m1.toml.last"
    eventually(lambda: copy.read_text() == file.read_text())

    file.write_text("")  # As a shell does, before it runs `fleet show > m1.toml`.
    assert "m1.toml.last" in shell.run("status -f m1.toml", 3)
    text = shell.run("fleet show -m m1 -f m1.toml")
    assert text.startswith("# Ask before you edit.\n")
    assert tomllib.loads(text) == shown(shell, "m1")

    before = copy.read_text()
    kill(shell, "m1")
    shutil.rmtree(f"{shell.fleet()['run_dir']}/m1")
    assert before in shell.run("fleet show -m m1 -f m1.toml", 4)
