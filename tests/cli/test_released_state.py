"""Agents start on the folders in released/, which those versions wrote."""

import re
import shutil
import tarfile
from pathlib import Path

import pytest

RELEASED = Path(__file__).parent / "released"
MACHINES = ("m0", "m1", "m2")


def rename_fleet(shell, fleet_id):
    file = shell.folder / "fleet.toml"
    file.write_text(file.read_text().replace(f'id = "{shell.fleet()["id"]}"', f'id = "{fleet_id}"'))


def init_as(shell, fleet_id):
    shell.run("init --machines 3 --workers 3 --state-dir disk")
    rename_fleet(shell, fleet_id)


def stop_all(shell):
    for agent in shell.agents.values():
        agent.terminate()
        agent.finish()
    shutil.rmtree(shell.fleet()["run_dir"])


def put(folder, name, content):
    folder.parent.mkdir(0o700, exist_ok=True)
    folder.mkdir(0o700, exist_ok=True)
    (folder / name).write_bytes(content)


def init_as_0_3(shell):
    init_as(shell, "24ae328c5a061513")
    for saved in (RELEASED / "0.3.0" / "state").glob("*/*"):
        put(shell.folder / "disk" / saved.parent.name, saved.name, saved.read_bytes())


def check_all_is_fetched_whole_and_sure(shell, earlier):
    """w0 saved in that incarnation and in the next, w1 in one, and w2 never."""
    shell.start_agents(*MACHINES)
    shell.wait_until_all_heard()
    assert shell.until("fetch w0 -m m1") == "latest"
    assert shell.until(f"fetch w0 -m m2 --incarnation {earlier}") == "earlier"
    assert shell.until("fetch w1 -m m0") == "x" * 5000
    shell.until("fetch w2 -m m0", 1)
    assert int(shell.json("publish --as w0 next")["stamp"]["incarnation"]) > earlier + 1
    assert all("empty disk" not in agent.err.read_text() for agent in shell.agents.values())


def test_what_0_3_saved_is_fetched_whole_and_sure(shell):
    init_as_0_3(shell)
    check_all_is_fetched_whole_and_sure(shell, 417266076236011)


def test_another_fleet_in_the_same_folders_destroys_none_of_it(shell):
    init_as_0_3(shell)
    rename_fleet(shell, "0123456789abcdef")
    shell.start_agents(*MACHINES)
    shell.wait_until_all_heard()
    shell.until("fetch w0 -m m0", 1)
    shell.run("publish --as w0", stdin=b"y" * 60000)
    stop_all(shell)
    assert all("another fleet" in agent.err.read_text() for agent in shell.agents.values())
    rename_fleet(shell, "24ae328c5a061513")
    check_all_is_fetched_whole_and_sure(shell, 417266076236011)


def unpack(shell, release):
    roots = {"run": Path(shell.fleet()["run_dir"]), "state": shell.folder / "disk"}
    with tarfile.open(RELEASED / release / "folders.tar.gz") as archive:
        for member in archive:
            root, machine, name = member.name.split("/")
            put(roots[root] / machine, name, archive.extractfile(member).read())


def test_what_0_4_saved_is_fetched_whole_and_sure(shell):
    init_as(shell, "9c4e02a23a72efdb")
    unpack(shell, "0.4.0")
    check_all_is_fetched_whole_and_sure(shell, 417662024365304)


SAVED = {"w0": b"latest", "w1": b"", "w2": bytes(range(256)) * 20}
WITH_JOB = SAVED | {"job": b"of job"}
SAVED_BY = {"0.4.0": SAVED, "record-1": WITH_JOB, "3cb2bf44": WITH_JOB, "0b717b7d": WITH_JOB}
LOGGED_BY = {"0b717b7d": {"w4": [str(n) for n in range(3000)], "w5": ["before", "after"]}}


def unpack_fleet(shell, release, listed="fleet.toml"):
    """Its fleet file, key, state folders and backups. Only the ports and the run folder are new."""
    shell.run("init --machines 3")
    fresh = shell.fleet()
    shutil.rmtree(shell.folder / "fleet.state", ignore_errors=True)
    shutil.unpack_archive(RELEASED / release / "fleet.tar.gz", shell.folder)
    old, file = shell.fleet(), shell.folder / "fleet.toml"
    new = {old["machines"][m]["address"]: fresh["machines"][m]["address"] for m in MACHINES}
    new[old["run_dir"]] = fresh["run_dir"]
    text = (shell.folder / listed).read_text()
    file.write_text(re.sub("|".join(new), lambda found: new[found[0]], text))


def check_all_is_saved(shell, release, has_logs=True):
    for worker, records in LOGGED_BY.get(release, {}).items() if has_logs else ():
        assert shell.until(f"log read {worker}").splitlines() == records
    for worker, state in SAVED_BY[release].items():
        shell.until(f"fetch {worker}")
        assert shell.last.stdout == state
    shell.until("fetch w3", 1)


@pytest.mark.parametrize("release", SAVED_BY)
def test_a_fleet_starts_by_the_file_key_and_folders_of_a_release(shell, release):
    unpack_fleet(shell, release)
    shell.start_agents(*MACHINES)
    check_all_is_saved(shell, release)
    assert all("empty disk" not in agent.err.read_text() for agent in shell.agents.values())


@pytest.mark.parametrize(
    "release, level, last", [("3cb2bf44", 7, 418744693568026), ("0b717b7d", 8, 18433356182722666)]
)
def test_what_a_level_saved_outlasts_the_end_of_the_upgrade_and_a_boot(shell, release, level, last):
    """Its agents were killed. w0 and w5 had saved and moved, and `job` had joined."""
    unpack_fleet(shell, release)
    shell.start_agents(*MACHINES)
    shell.wait_until_all_heard()
    assert shell.json("status")["metrics"]["fleet_level"] == level
    shell.until("fleet finalize")
    stop_all(shell)
    shell.start_agents(*MACHINES)
    check_all_is_saved(shell, release)
    metrics = shell.json("status")["metrics"]
    assert metrics["fleet_level"] == metrics["newest_level"] > level
    assert int(shell.json("publish --as w0 next")["stamp"]["incarnation"]) > last
    assert all("damaged" not in agent.err.read_text() for agent in shell.agents.values())


@pytest.mark.parametrize("backup", ["snapshot", "snapshot.jsonl"])
@pytest.mark.parametrize("release", SAVED_BY)
def test_the_backups_of_a_release_are_restored_whole(shell, release, backup):
    # Only what `fleet show` printed has the worker that joined.
    unpack_fleet(shell, release, "shown.toml" if "job" in SAVED_BY[release] else "fleet.toml")
    shutil.rmtree(shell.folder / "fleet.state")
    shell.start_agents(*MACHINES)
    shell.wait_until_all_heard()
    shell.wait_until_founded()
    # No line of JSON can hold a log, so such a backup says that it is not whole.
    lacks_logs = release in LOGGED_BY and backup.endswith(".jsonl")
    shell.run(f"restore {backup}" + (" --unchecked" if lacks_logs else ""))
    check_all_is_saved(shell, release, not lacks_logs)


@pytest.mark.parametrize("place", [".", "fleet-9c4e02a23a72efdb"])
def test_copies_beside_another_fleets_record_are_still_their_own_fleets(shell, place):
    """0.3 let a second fleet overwrite the record alone, and 0.4 then moved both files aside."""
    init_as(shell, "24ae328c5a061513")
    unpack(shell, "0.4.0")
    for machine in MACHINES:
        folder = shell.folder / "disk" / machine
        record, theirs = ((folder / name).read_bytes() for name in ("incarnations", "copies"))
        ours = (RELEASED / "0.3.0" / "state" / machine / "copies").read_bytes()
        shutil.rmtree(folder)
        put(folder / place, "incarnations", record)
        put(folder / place, "copies", theirs + ours)
    check_all_is_fetched_whole_and_sure(shell, 417266076236011)
    stop_all(shell)
    rename_fleet(shell, "9c4e02a23a72efdb")
    check_all_is_fetched_whole_and_sure(shell, 417662024365304)


def test_what_0_2_kept_in_its_run_folders_is_fetched_whole_and_sure(shell):
    init_as(shell, "f96918adc19eb32f")
    unpack(shell, "0.2.0")
    for machine in MACHINES:
        assert f"hearsay upgrade -m {machine}" in shell.run(f"agent -m {machine}", 3)
        assert "Moved 3 versions" in shell.run(f"upgrade -m {machine}")
        assert "Moved 0 versions" in shell.run(f"upgrade -m {machine}")
    shutil.rmtree(shell.fleet()["run_dir"])
    assert "need no upgrade" in shell.run("upgrade -m m0")
    check_all_is_fetched_whole_and_sure(shell, 417412162585640)


def test_only_the_operator_gives_up_what_0_2_lost_with_its_run_folders(shell):
    init_as(shell, "f96918adc19eb32f")
    unpack(shell, "0.2.0")
    shutil.rmtree(shell.fleet()["run_dir"])
    for machine in MACHINES:
        assert "--without-state" in shell.run(f"upgrade -m {machine}", 3)
        assert f"hearsay upgrade -m {machine}" in shell.run(f"agent -m {machine}", 3)
        shell.run(f"upgrade -m {machine} --without-state")
    shell.start_agents(*MACHINES)
    shell.until("fetch w0 -m m0", 1)
    assert int(shell.json("publish --as w0 next")["stamp"]["incarnation"]) > 417412162585641


def test_a_fleet_of_0_1_goes_on_with_its_file_key_and_incarnations(shell):
    unpack_fleet(shell, "0.1.2")
    for machine in MACHINES:
        assert f"hearsay upgrade -m {machine}" in shell.run(f"agent -m {machine}", 3)
        shell.run(f"upgrade -m {machine} --without-state")
    shell.start_agents(*MACHINES)
    shell.until("fetch w0 -m m1", 1)
    assert int(shell.json("publish --as w0 next")["stamp"]["incarnation"]) > 418826491199488
    logs = "".join(agent.err.read_text() for agent in shell.agents.values())
    assert "empty disk" not in logs and "damaged" not in logs
