"""What a disk has from an earlier release, or from before a recovery, is not forgotten."""

import re
import shutil

import pytest
from conftest import eventually
from test_joining import found, join, leave, metric
from test_record import kill, record_of, settled_entry
from test_record_is_truth import entry, wait_until_on_every_disk
from test_released_state import MACHINES, init_as, rename_fleet, unpack
from test_stale_names import found_five, work


def switch_off(shell, *machines):
    kill(shell, *machines)
    for machine in machines:
        shutil.rmtree(f"{shell.fleet()['run_dir']}/{machine}")


def test_a_record_of_the_first_format_opens_whole_with_its_open_vote(shell):
    """w0 has moved, `job` has retired and joined again, and `voted` is on each disk as a vote."""
    shell.run("init --machines 4 --workers 3 --state-dir disk")
    rename_fleet(shell, "6352caba69a18020")
    unpack(shell, "record-1")
    shell.start_agents(*MACHINES, "m3")
    settled_entry(shell)
    assert shell.until("fetch job -m m0") == "of job"
    assert shell.until("fetch w0 -m m2") == "latest"
    assert shell.until("fetch w0 -m m3 --incarnation 418188031568002") == "earlier"
    assert shell.until("fetch w1 -m m0") == "x" * 5000
    shell.until("fetch voted -m m1", 1)
    assert re.search(r'(?m)^w0 = .*machine = "m1"', shell.run("fleet show -m m0"))
    assert all("damaged" not in agent.err.read_text() for agent in shell.agents.values())


def test_a_worker_that_the_upgrades_file_lacked_keeps_its_state_without_its_machines_disk(shell):
    init_as(shell, "9c4e02a23a72efdb")
    unpack(shell, "0.4.0")
    shutil.rmtree(shell.folder / "disk" / "m1")
    file = shell.folder / "fleet.toml"
    right = file.with_suffix(".new")
    right.write_text(re.sub(r"(?m)^(w[12] = .*) }$", r"\1, upgraded = true }", file.read_text()))
    file.write_text(re.sub(r"(?m)^w[12] = .*$", "", file.read_text()))
    shell.start_agents(*MACHINES)
    assert shell.until("fetch w0 -m m1") == "latest"
    right.rename(file)
    eventually(lambda: "\nw1 = " in shell.run("fleet show -m m1", None))
    assert "no published state" not in shell.run("fetch w1 -m m1", None)
    assert shell.until("fetch w1 -m m1") == "x" * 5000


def test_releases_that_know_of_no_record_refuse_the_folder(shell):
    """They read incarnation records up to format 2."""
    init_as(shell, "9c4e02a23a72efdb")
    unpack(shell, "0.4.0")
    shell.start_agents(*MACHINES)
    settled_entry(shell)
    for machine in MACHINES:
        head = (shell.folder / "disk" / machine / "incarnations").read_bytes()
        assert int.from_bytes(head[16:20], "little") > 2


def test_a_new_file_says_so_where_that_spares_a_wait_and_edits_keep_it(shell):
    hosts = "".join(f"127.0.0.{n + 1} zone=z{n // 3}\n" for n in range(9))
    (shell.folder / "hosts").write_text(hosts)
    shell.run("init --hosts hosts", None)
    assert "witness" not in shell.fleet()["machines"]["m2"]
    shell.run("fleet add worker more --on m0")
    assert shell.fleet()["upgraded"] is False


def test_an_idle_agent_replaces_a_record_that_is_removed_or_overwritten(shell):
    shell.boot("--machines 3")
    settled_entry(shell)
    shell.run("publish --as w0 saved")
    removed, overwritten = record_of(shell, "m0"), record_of(shell, "m1")
    removed.unlink()
    with overwritten.open("r+b") as file:
        file.write(b"rot")
    eventually(removed.exists)
    eventually(lambda: overwritten.read_bytes().startswith(b"HRSYRECD"))


def test_two_empty_disks_of_three_are_not_reliable_until_they_hear_the_third(shell):
    """For all they know, the fleet has grown."""
    shell.boot("--machines 3")
    switch_off(shell, *MACHINES)
    for machine in ("m0", "m1"):
        shutil.rmtree(shell.folder / "fleet.state" / machine)
    shell.start_agents("m0", "m1")
    shell.agents["m0"].wait_for("the witnesses have recorded this start")

    def coverage():
        seen = shell.json("status -m m0", None)["coverage"]
        return seen["reliable_in_view"] and seen["machines_heard"] == 2 and seen

    assert not eventually(coverage)["reliable"]
    shell.start_agents("m2")
    shell.wait_until_all_heard()


def test_a_backup_from_when_the_fleet_had_shrunk_to_one_is_not_sure(shell):
    shell.boot("--machines 3 --workers 1")
    for name in ("m2", "m1"):
        leave(shell, name)
    shell.run("publish --as w0 old")
    disk, backup = shell.folder / "fleet.state" / "m0", shell.folder / "backup"
    kill(shell, "m0")
    shutil.copytree(disk, backup)
    shell.start_agents("m0")
    join(shell, "a", "b")
    shell.until("publish --as w0 new")
    switch_off(shell, "m0", "a", "b")
    shutil.rmtree(disk)
    backup.rename(disk)
    shell.start_agents("m0")
    shell.agents["m0"].wait_for("fleet recover")
    assert shell.start("fetch w0 -m m0 --timeout 1s").finish() not in (0, 1)


def test_machines_that_had_joined_bring_back_what_a_recovery_lacked(shell):
    found(shell, "--machines 3 --workers 1")
    join(shell, "a", "b", "c")
    leave(shell, "m2")
    eventually(lambda: all(metric(shell, name, "record_seated") for name in shell.agents))
    shell.run("publish --as w0 first")
    switch_off(shell, "m0", "m1")
    file = "-f fleet.state/a/fleet.toml"
    shell.run(f"fleet add worker late --on a {file}")
    shell.until(f"publish --as late precious {file}")
    switch_off(shell, "a", "b", "c")
    # As if it had joined, no file lists it.
    listed = shell.folder / "fleet.state" / "a" / "fleet.toml"
    listed.write_text(re.sub(r"(?m)^late = .*$", "", listed.read_text()))

    shell.start_agents("m0", "m1")
    shell.until("fleet recover -m m0")
    settled_entry(shell)
    join(shell, "a", "b", "c")
    assert shell.until("fetch late -m m0") == "precious"


def test_a_save_that_a_recovery_overtakes_fails_with_its_cure(shell):
    found_five(shell, "--workers 1")
    shell.run("publish --as w0 first")
    switch_off(shell, "m2", "m3", "m4")
    waiting = shell.start("publish --as w0 --replace second --timeout 10min")
    eventually(lambda: metric(shell, "m0", "states_published") == 2)
    shell.until("fleet recover -m m0")
    waiting.wait_for("publish it again")
    assert waiting.finish() == 8
    shell.start_agents("m2", "m3", "m4")
    shell.until("publish --as w0 third")
    assert shell.until("fetch w0 -m m1") == "third"


@pytest.mark.parametrize("last", ["lost", "new"])
def test_a_disk_with_a_lost_move_gives_its_version_unless_one_was_saved_since(shell, last):
    found_five(shell, "--workers 0")
    work(shell, "m2", "a", "save=first")
    wait_until_on_every_disk(shell)
    switch_off(shell, "m0", "m1")
    work(shell, "m3", "a", "take_over save=lost")
    work(shell, "m3", "after-the-move")
    eventually(lambda: b"after-the-move" in record_of(shell, "m3").read_bytes())
    switch_off(shell, "m2", "m3", "m4")
    disks, away = shell.folder / "fleet.state", shell.folder / "away"
    (disks / "m3").rename(away)
    for machine in ("m2", "m4"):
        shutil.rmtree(disks / machine)

    shell.start_agents("m0", "m1")
    shell.until("fleet recover -m m0")
    shell.start_agents("m2", "m3", "m4")
    settled_entry(shell)
    if last == "new":
        work(shell, "m2", "a", "save=new")
    shell.until("status -m m3 --safe-to-stop")
    switch_off(shell, "m3")
    shutil.rmtree(disks / "m3")
    away.rename(disks / "m3")
    shell.start_agents("m3")
    eventually(lambda: entry(shell, "workers", "a").get("moves"))
    eventually(lambda: shell.until("fetch a -m m0") == last)
    # Its own machine's copies count, whatever the set.
    work(shell, "m3", "a", "take_over")
    settled_entry(shell)
    assert {shell.until(f"fetch a -m {machine}") for machine in shell.agents} == {last}
