"""The end of an upgrade, which no agent of the last release may follow."""

from conftest import eventually
from test_joining import metric
from test_released_state import unpack_fleet
from test_standby import stand_by


def test_no_upgrade_ends_while_a_standby_waits(shell):
    unpack_fleet(shell, "0b717b7d")
    shell.start_agents("m0", "m1", "m2")
    shell.wait_until_all_heard()
    standby = stand_by(shell, "-m m1")
    eventually(lambda: "standby waits there" in shell.run("fleet finalize -m m0", None))
    assert shell.last.returncode == 1 and metric(shell, "m0", "fleet_level") == 8
    standby.terminate()
    standby.finish()
    assert "now at level" in shell.until("fleet finalize -m m0")
