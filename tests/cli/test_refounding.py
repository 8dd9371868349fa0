"""Joined machines of an earlier founding, whose founders have lost their disks."""

import shutil

from test_joining import found, join, kill, start_joiner


def test_one_that_gets_another_id_stays_out_and_keeps_its_file(shell):
    founders = ["m0", "m1", "m2"]
    found(shell, "--machines 3 --workers 1")
    join(shell, "a")
    join(shell, "b")
    last = shell.agents.pop("b")
    last.terminate()
    assert last.finish() == 0
    for name in ["a", *founders]:
        kill(shell, name)
    state = shell.folder / "fleet.state"
    for folder in [shell.fleet()["run_dir"], *(state / name for name in founders)]:
        shutil.rmtree(folder)
    shell.start_agents(*founders)
    shell.wait_until_founded()
    before = (state / "b/fleet.toml").read_text()
    again = start_joiner(shell, "b")
    assert again.finish() == 8
    assert "before the fleet was founded again" in again.err.read_text()
    assert (state / "b/fleet.toml").read_text() == before
