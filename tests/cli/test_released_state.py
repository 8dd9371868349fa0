"""Agents start on the folders in released/, which those versions wrote."""

import shutil
import tarfile
from pathlib import Path

RELEASED = Path(__file__).parent / "released"
MACHINES = ("m0", "m1", "m2")


def init_as(shell, fleet_id):
    shell.run("init --machines 3 --workers 3 --state-dir disk")
    file = shell.folder / "fleet.toml"
    file.write_text(file.read_text().replace(f'id = "{shell.fleet()["id"]}"', f'id = "{fleet_id}"'))


def put(folder, name, content):
    folder.parent.mkdir(0o700, exist_ok=True)
    folder.mkdir(0o700, exist_ok=True)
    (folder / name).write_bytes(content)


def init_as_last_release(shell):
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


def test_what_the_last_release_saved_is_fetched_whole_and_sure(shell):
    init_as_last_release(shell)
    check_all_is_fetched_whole_and_sure(shell, 417266076236011)


def test_another_fleet_in_the_same_folders_destroys_none_of_it(shell):
    init_as_last_release(shell)
    file = shell.folder / "fleet.toml"
    own = file.read_text()
    file.write_text(own.replace("24ae328c5a061513", "0123456789abcdef"))
    shell.start_agents(*MACHINES)
    shell.wait_until_all_heard()
    shell.until("fetch w0 -m m0", 1)
    shell.run("publish --as w0", stdin=b"y" * 60000)
    for agent in shell.agents.values():
        agent.terminate()
        agent.finish()
        assert "another fleet" in agent.err.read_text()
    shutil.rmtree(shell.fleet()["run_dir"])
    file.write_text(own)
    check_all_is_fetched_whole_and_sure(shell, 417266076236011)


def test_what_the_second_release_kept_in_its_run_folders_is_fetched_whole_and_sure(shell):
    init_as(shell, "f96918adc19eb32f")
    roots = {"run": Path(shell.fleet()["run_dir"]), "state": shell.folder / "disk"}
    with tarfile.open(RELEASED / "0.2.0" / "folders.tar.gz") as archive:
        for member in archive:
            root, machine, name = member.name.split("/")
            put(roots[root] / machine, name, archive.extractfile(member).read())
    shell.start_agents(*MACHINES)
    for machine, agent in shell.agents.items():
        assert agent.finish() == 3
        assert "moved from memory to disk: 3" in agent.err.read_text()
        shutil.rmtree(roots["run"] / machine)
    check_all_is_fetched_whole_and_sure(shell, 417412162585640)
