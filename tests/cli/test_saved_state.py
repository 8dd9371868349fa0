"""Saved state through power losses, new disks and retirements, with real agents and files."""

import re
import shutil
import signal
from pathlib import Path

import pytest
from conftest import eventually
from test_released_state import init_as, unpack

MACHINES = ["m0", "m1", "m2"]


def cut_power(shell, machine):
    shell.agents[machine].kill()
    shell.agents[machine].wait()
    shutil.rmtree(Path(shell.fleet()["run_dir"]) / machine)


def copies_of(shell, machine):
    return next(shell.folder.rglob(f"{machine}/copies"))


def break_disk(shell, machine):
    file = copies_of(shell, machine)
    file.unlink()
    file.mkdir()
    shell.agents[machine].wait_for("cannot keep published state on this disk")
    return file


def test_a_saved_state_survives_a_power_loss_of_every_machine(shell):
    shell.boot("--machines 3")
    shell.run("publish --as w0 precious")
    for machine in MACHINES:
        cut_power(shell, machine)
    shell.start_agents(*MACHINES)
    assert shell.until("fetch w0 -m m1") == "precious"


def test_copies_of_a_worker_that_the_fleet_lacks_are_counted_until_they_are_discarded(shell):
    shell.boot("--machines 3")
    shell.run("publish --as w0 orphan")
    shell.run("publish --as w1 precious")
    for machine in MACHINES:
        cut_power(shell, machine)
        copies_of(shell, machine).with_name("record").unlink()
    file = shell.folder / "fleet.toml"
    file.write_text(file.read_text().replace("\nw0 ", "\nv0 "))
    shell.start_agents(*MACHINES)
    eventually(lambda: "hearsay discard-unclaimed" in shell.run("health -m m1", None))
    assert "has discarded 1 version" in shell.run("discard-unclaimed -m m1")
    eventually(lambda: shell.json("health -m m1", None)["unclaimed"] == 0)
    eventually(lambda: shell.json("health -m m2", None)["unclaimed"] == 1)
    assert shell.until("fetch w1 -m m1") == "precious"


def lack_a_worker_of_0_4(shell):
    """Gives the file and its text, which lacks w1 and w2. Only w1 has saved state."""
    init_as(shell, "9c4e02a23a72efdb")
    unpack(shell, "0.4.0")
    file = shell.folder / "fleet.toml"
    older = re.sub(r"(?m)^w[12] = .*$", "", file.read_text())
    file.write_text(older)
    return file, older


def start_with_an_unclaimed_copy(shell):
    shell.start_agents(*MACHINES)
    for machine in MACHINES:
        eventually(lambda: shell.json(f"health -m {machine}", None).get("unclaimed") == 1)


def test_a_worker_that_is_added_with_no_agent_is_refused_the_id_of_a_lacking_one(shell):
    file, _ = lack_a_worker_of_0_4(shell)
    start_with_an_unclaimed_copy(shell)
    # Its save shows that every disk has the record.
    shell.run(f"{shell.fleet()['run_dir']}/m0/ joiner save=state", program="joining_worker")
    for machine in MACHINES:
        cut_power(shell, machine)
    shell.run("fleet add worker w1 --on m1")
    shell.start_agents(*MACHINES)
    shell.agents["m0"].wait_for("a worker with id 1, which may or may not be w1")
    assert "\nw1 = " not in shell.until("fleet show -m m0")
    by_hand = file.with_suffix(".new")
    by_hand.write_text(file.read_text().replace("upgraded = false", "upgraded = true"))
    by_hand.rename(file)
    assert shell.until("fetch w1 -m m2")


def add_by_hand(file, line):
    by_hand = file.with_suffix(".new")
    by_hand.write_text(file.read_text().replace("\nw0 = ", f"\n{line}\nw0 = "))
    by_hand.rename(file)


def test_a_line_that_is_added_by_hand_is_refused_the_id_of_a_lacking_worker(shell):
    file, _ = lack_a_worker_of_0_4(shell)
    start_with_an_unclaimed_copy(shell)
    add_by_hand(file, 'mailer = { id = 1, machine = "m2" }')
    shell.agents["m0"].wait_for("a worker with id 1, which may or may not be mailer")
    assert "\nmailer = " not in shell.until("fleet show -m m0")


def leave_the_only_disk_of_0_4_with_w1_to_a_late_machine(shell):
    (shell.folder / "disk/m0").rename(shell.folder / "disk/late")
    for machine in "m1", "m2":
        copies_of(shell, machine).unlink()
    shell.start_agents(*MACHINES)
    eventually(lambda: shell.json("status -m m0", None).get("metrics", {}).get("record_entry"))


def test_a_line_that_is_added_by_hand_waits_for_a_disk_of_0_4_that_has_yet_to_tell(shell):
    file, _ = lack_a_worker_of_0_4(shell)
    shell.run("fleet add machine late local")
    (shell.folder / "old.toml").write_text(file.read_text())
    leave_the_only_disk_of_0_4_with_w1_to_a_late_machine(shell)
    add_by_hand(file, 'mailer = { id = 1, machine = "m2" }')
    shell.agents["m0"].wait_for("mailer is added once machine late has started")
    shell.agents["late"] = shell.start("agent -m late -f old.toml")
    shell.agents["m0"].wait_for("a worker with id 1, which may or may not be mailer")
    assert "\nmailer = " not in shell.until("fleet show -m m0")


def test_a_line_that_is_added_by_hand_gets_no_state_from_a_machine_that_is_added_later(shell):
    file, _ = lack_a_worker_of_0_4(shell)
    leave_the_only_disk_of_0_4_with_w1_to_a_late_machine(shell)
    add_by_hand(file, 'mailer = { id = 1, machine = "m2" }')
    eventually(lambda: "\nmailer = { id = 1," in shell.until("fleet show -m m0"))
    shell.run("fleet add machine late local")
    # Until it has the record, its agent refuses a file that calls the worker with that id new.
    (shell.folder / "old.toml").write_text(re.sub(r"(?m)^mailer = .*$", "", file.read_text()))
    shell.agents["late"] = shell.start("agent -m late -f old.toml")
    eventually(lambda: shell.json("health -m late", None).get("unclaimed") == 1)
    eventually(lambda: "no published state" in shell.run("fetch mailer -m late", None))


def test_no_upgrade_begins_with_a_new_worker_under_the_id_of_a_lacking_one(shell):
    lack_a_worker_of_0_4(shell)
    shell.run("fleet add worker mailer --on m2")
    assert "id 1, which may or may not be mailer" in shell.run("agent -m m0", 3)


def test_a_new_worker_gets_no_state_from_a_disk_of_0_4_that_returns_later(shell):
    file, _ = lack_a_worker_of_0_4(shell)
    shell.run("fleet add machine late local")
    (shell.folder / "old.toml").write_text(file.read_text())
    leave_the_only_disk_of_0_4_with_w1_to_a_late_machine(shell)
    shell.run("fleet add worker mailer --on m2")
    eventually(lambda: "\nmailer = { id = 1," in shell.until("fleet show -m m0"))
    shell.agents["late"] = shell.start("agent -m late -f old.toml")
    eventually(lambda: shell.json("health -m late", None).get("unclaimed") == 1)
    eventually(lambda: "no published state" in shell.run("fetch mailer -m late", None))


def test_an_added_worker_gets_no_state_of_one_that_the_upgrades_file_lacked(shell):
    file, older = lack_a_worker_of_0_4(shell)
    start_with_an_unclaimed_copy(shell)
    assert "id = 2 if it is new" in shell.run("fleet add worker mailer --on m2", 2)
    # Its save also shows that every disk has the record.
    shell.run(f"{shell.fleet()['run_dir']}/m0/ joiner save=state", program="joining_worker")
    assert "id = 3 if it is new" in shell.run("fleet add worker w1 --on m1", 2)
    for machine in MACHINES:
        cut_power(shell, machine)
    shell.start_agents("m0")
    eventually(lambda: shell.json("status -m m0", None).get("waiting_for"))
    assert "id = 3 if it is new" in shell.run("fleet add worker mailer --on m2", 2)
    assert file.read_text() == older

    shell.start_agents("m1", "m2")
    by_hand = file.with_suffix(".new")
    by_hand.write_text(older.replace("\nw0 = ", '\nmailer = { id = 3, machine = "m2" }\nw0 = '))
    by_hand.rename(file)
    eventually(lambda: "no published state" in shell.run("fetch mailer -m m2", None))
    shell.run("fleet add worker next --on m2")
    eventually(lambda: "no published state" in shell.run("fetch next -m m2", None))
    eventually(lambda: shell.json("health -m m1", None).get("unclaimed") == 1)
    shell.until("discard-unclaimed -m m1")
    eventually(lambda: shell.json("health -m m1", None).get("unclaimed") == 0)


def test_health_counts_the_states_that_only_short_lived_machines_keep(shell):
    shell.boot("--machines 4")
    shell.run("publish --as w0 precious")
    for index in range(4):
        shell.run(f"fleet mark short-lived m{index}")
    eventually(lambda: "of 1 worker is only on short-lived" in shell.run("health -m m1", None))
    assert shell.run("fleet show -m m2").count("short_lived = true") >= 3
    for index in range(4):
        shell.run(f"fleet mark lasting m{index}")
        eventually(lambda: shell.json("health -m m1", None)["unanchored"] == 0)
        shell.run(f"fleet mark short-lived m{index}")
        eventually(lambda: shell.json("health -m m1", None)["unanchored"] == 1)


def test_short_lived_machines_are_the_last_to_be_witnesses(shell):
    hosts = [f"10.0.0.{index + 1}" + " short-lived" * (index < 2) for index in range(6)]
    (shell.folder / "hosts").write_text("\n".join(hosts))
    shell.run("init --hosts hosts")
    shell.run("fleet add machine m6 10.0.0.7 --short-lived")
    machines = shell.json("fleet check")["machines"]
    assert [one["name"] for one in machines if one["short_lived"]] == ["m0", "m1", "m6"]
    assert [one["name"] for one in machines if not one["witness"]] == ["m1", "m6"]


def test_every_disk_is_replaced_in_turn_as_safe_to_stop_allows(shell):
    shell.boot("--machines 3")
    shell.run("publish --as w0 precious")
    for machine in MACHINES:
        shell.until(f"status -m {machine} --safe-to-stop")
        cut_power(shell, machine)
        copies_of(shell, machine).unlink()
        shell.start_agents(machine)
        shell.until(f"status -m {machine} --safe-to-stop")
    assert shell.run("fetch w0 -m m2") == "precious"


def test_a_machine_is_not_safe_to_stop_while_another_cannot_keep_its_copy(shell):
    shell.boot("--machines 3")
    shell.run("publish --as w0 precious")
    # Otherwise the first no may be that it is still catching up after its boot.
    shell.until("status -m m0 --safe-to-stop")
    file = break_disk(shell, "m1")
    shell.until("status -m m0 --safe-to-stop", 1)
    # The failing disk itself may be the first reason. From then on, each answer must be no.
    eventually(lambda: "other copies" in shell.run("status -m m0 --safe-to-stop", 1))
    file.rmdir()
    shell.until("status -m m0 --safe-to-stop")
    eventually(lambda: file.is_file() and b"precious" in file.read_bytes())


def test_a_failing_disk_is_not_counted_on_as_a_witness(shell):
    shell.boot("--machines 5 --workers 5")
    shell.run("publish --as w3 precious")
    for index in range(5):
        shell.until(f"status -m m{index} --safe-to-stop")
    file = break_disk(shell, "m3")
    shell.until("status -m m0 --safe-to-stop")
    cut_power(shell, "m4")
    reason = "too few witnesses could change the fleet record"
    eventually(lambda: reason in shell.run("status -m m0 --safe-to-stop", None))
    shell.run("status -m m0 --safe-to-stop", 1)
    file.rmdir()
    shell.until("status -m m0 --safe-to-stop")


@pytest.mark.parametrize("stop", [signal.SIGTERM, signal.SIGKILL])
def test_a_machine_is_not_safe_to_stop_just_after_another_has_gone(shell, stop):
    shell.boot("--machines 3")
    shell.until("status -m m1 --safe-to-stop")
    shell.agents["m0"].send_signal(stop)
    shell.agents["m0"].finish()
    shell.run("status -m m1 --safe-to-stop", 1)


def test_a_retired_machine_is_safe_to_stop_once_it_has_handed_its_copies_on(shell):
    shell.run("init --machines 1")
    shell.run("fleet add machine m1 local")
    shell.run("fleet add worker lone --on m1")
    shell.start_agents("m0", "m1")
    shell.wait_until_all_heard()
    shell.run("publish --as lone precious")
    shell.run("fleet add machine m2 local")
    shell.run("fleet move worker lone --to m2")
    shell.run("fleet retire machine m1")
    eventually(lambda: "to hand on" in shell.run("status -m m1 --safe-to-stop", 1))
    shell.start_agents("m2")
    shell.until("status -m m1 --safe-to-stop")
    assert b"precious" in copies_of(shell, "m2").read_bytes()


def test_an_unsure_fetch_a_waiting_save_and_a_no_each_name_the_machine_and_the_cure(shell):
    shell.boot("--machines 3")
    shell.run("publish --as w0 precious")
    cut_power(shell, "m2")
    for answer in (
        shell.run("publish --as w0 later --timeout 3s", 5),
        shell.run("status -m m0 --safe-to-stop", 1),
    ):
        assert "too few machines can take a copy: start them" in answer and "(m2)" in answer
    shell.start("fleet.toml w0 --publish", "example_worker")
    trouble = {"worker": "w0", "obstacle": "too_few_machines", "awaited": ["m2"]}
    eventually(lambda: shell.json("health -m m1", None)["saving"] == [trouble])
    eventually(lambda: "saves are held up, since too few" in shell.run("why w0 -m m1", None))
    assert shell.json("why w1 -m m1", None)["saving"] is None

    cut_power(shell, "m1")
    for worker in ("w0", "w1"):
        answer = shell.run(f"fetch {worker} -m m0", 4)
        assert "too few witnesses are in reach: start them" in answer and "(m1, m2)" in answer
