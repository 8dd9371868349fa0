"""A program that hosts its machine's agent may exit while that runs."""

import pytest


@pytest.mark.parametrize(
    "argument, ending", [("", "running with OpenSSL"), ("early", "stopped without OpenSSL")]
)
def test_an_agent_never_outlives_openssl(shell, argument, ending):
    shell.run("init --machines 3")
    shell.start_agents("m0", "m2")
    for _ in range(10):  # Its first handshakes are under way.
        assert ending in shell.run(f"fleet.toml m1 {argument}", program="exiting_host")
