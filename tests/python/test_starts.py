import contextlib

import pytest
from conftest import PATIENCE, new_fleet_file

import hearsay


def test_a_worker_that_a_cut_leaves_no_incarnation_is_told_the_cure(tmp_path):
    with new_fleet_file(tmp_path, machines=5) as fleet, contextlib.ExitStack() as agents:

        def start_agent(number):
            return agents.enter_context(hearsay.Agent(fleet, f"m{number}"))

        def restart(timeout):
            hearsay.Worker(fleet, "w0", timeout=timeout).close(PATIENCE)

        _, *others = map(start_agent, range(5))
        restart(PATIENCE)
        for agent in others:
            agent.close()
        for _ in range(17_000):
            try:
                restart(0)
            except hearsay.NoAgent as error:
                if "no incarnation left" in str(error):
                    assert "start or reconnect them" in str(error)
                    break
        else:
            pytest.fail("it was never told")
        for number in (1, 2):
            start_agent(number)
        restart(PATIENCE)
