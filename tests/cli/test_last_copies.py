"""A command that can give up saved state says so first, and one that saves it is not refused."""

import re
import shutil
import time

from conftest import eventually
from test_joining import metric
from test_record import settled_entry
from test_record_past import switch_off


def test_the_last_write_off_of_a_set_needs_a_flag(shell):
    shell.boot("--machines 9 --workers 9")
    shell.run("publish --as w7 precious")

    def find_set():
        found = [m for m in shell.agents if shell.json(f"status -m {m}")["metrics"]["copies_kept"]]
        return len(found) == 3 and found

    members = eventually(find_set)
    switch_off(shell, *members)
    home = next(machine for machine in shell.agents if machine not in members)
    shell.run(f"fleet move worker {' '.join('w' + m[1:] for m in members)} --to {home} --force")
    for machine in members:
        shell.run(f"fleet retire machine {machine}")
    for machine in members[:2]:
        shell.run(f"fleet write-off {machine}")
    eventually(lambda: shell.run(f"fleet show -m {home}", None).count("written_off") == 2)
    assert "last copy of the saved state of w7" in shell.run(f"fleet write-off {members[2]}", 1)
    assert "written_off" not in shell.fleet()["machines"][members[2]]
    shell.run(f"fleet write-off {members[2]} --lose-state")
    shell.until(f"fetch w7 -m {home}", 1)


def test_restored_witnesses_can_be_recovered_while_a_machine_is_away(shell):
    shell.boot("--machines 6 --workers 1 --state-dir disk")
    witnesses = [f"m{index}" for index in range(5)]
    for machine in shell.agents:
        eventually(lambda: shell.json(f"status -m {machine}")["metrics"]["record_life_admitted"])
    settled_entry(shell)
    switch_off(shell, "m5")
    assert "nothing to recover" in shell.run("fleet recover -m m0", 1)
    shell.run("publish --as w0 first")
    switch_off(shell, *witnesses)
    # No agent can tell these disks from backups that were put back in place.
    shell.start_agents(*witnesses)
    assert shell.until("fetch w0 -m m0") == "first"
    assert "Recovered" in shell.run("fleet recover -m m0")


def test_a_recovery_between_two_foundings_shows_their_ages_and_needs_a_flag(shell):
    disks = shell.folder / "fleet.state"

    def found_and_save(state):
        shell.start_agents("m0", "m1")
        eventually(
            lambda: shell.run("fleet recover -m m0", None) and metric(shell, "m1", "record_entry")
        )
        shell.until(f"publish --as w0 {state}")

    def oldest_boot(machine):
        eventually(lambda: metric(shell, machine, "record_rivals"))
        return re.search(r"was at (.*) UTC", shell.run(f"fleet recover -m {machine}", 1))[1]

    shell.run("init --machines 2 --workers 1")
    found_and_save("old")
    switch_off(shell, "m0", "m1")
    disks.rename(shell.folder / "backup")
    # The times are printed in whole seconds.
    founded_by = time.time()
    eventually(lambda: time.time() > founded_by + 1)
    found_and_save("new")
    switch_off(shell, "m0")
    shutil.rmtree(disks / "m0")
    (shell.folder / "backup" / "m0").rename(disks / "m0")
    shell.start_agents("m0")
    assert oldest_boot("m0") < oldest_boot("m1")
    shell.run("fleet recover -m m1 --overrule")
    assert shell.until("fetch w0 -m m1") == "new"
