"""What a machine admits, it can boot with."""

from test_joining import found, power_off
from test_stale_names import work


def test_a_boot_makes_no_room_for_more_joins(shell):
    found(shell, "--machines 3 --workers 0")
    assert "too small" in work(shell, "m0", ",".join(f"a{n}" for n in range(40)), code=1)
    for machine in ("m1", "m2"):
        work(shell, machine, f"on-{machine}")
    shell.until("fetch on-m2 -m m0", 1)
    power_off(shell, "m0")
    shell.start_agents("m0")
    work(shell, "m0", "a0", "save=text")
    assert "too small" in work(shell, "m0", "another", code=1)


def test_jobs_that_have_retired_make_room_for_the_next(shell):
    found(shell, "--machines 3 --workers 0 --agent-memory 96MiB --delivery-timeout 10min")
    for job in range(12):
        work(shell, "m0", f"job{job}", "retire")
    assert "wait for the memory" in shell.agents["m0"].err.read_text()
