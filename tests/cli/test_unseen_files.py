"""Fleet files that an agent meets at its start, and has no verdict on."""

import re

from conftest import eventually
from test_joining import kill, power_off
from test_stale_names import found_five, install, refuse_for_a_ground_that_goes, shown, verdicts


def test_a_disk_from_a_backup_does_not_make_what_was_refused(shell):
    refuse_for_a_ground_that_goes(shell)
    power_off(shell, "m0")
    # As a backup from before the refusal has it.
    earlier = re.sub("refused .*\n", "", verdicts(shell, "m0"))
    (shell.folder / "fleet.state/m0/verdicts").write_text(earlier)
    shell.start_agents("m0")
    shell.agents["m0"].wait_for("must be up to date to retire a worker")
    assert "retired" not in shown(shell)
    assert shell.until("fetch a -m m0") == "precious"


def test_an_old_file_that_is_edited_beside_a_stopped_agent_writes_a_machine_off(shell):
    found_five(shell, "--workers 1")
    eventually(lambda: "passed" in verdicts(shell, "m0"))
    older = (shell.folder / "fleet.toml").read_text()
    shell.run("fleet add worker late --on m3")
    eventually(lambda: "\nlate = " in shown(shell))
    for machine in list(shell.agents):
        kill(shell, machine)
    install(shell, older)
    shell.run("fleet retire machine m4")
    shell.run("fleet write-off m4")
    shell.start_agents("m0", "m1", "m2", "m3")
    eventually(lambda: "written_off" in shown(shell))
