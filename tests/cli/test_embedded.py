"""A program that hosts its machine's agent may exit while that runs."""

import os
import subprocess
import sys

import pytest
from conftest import PATIENCE


@pytest.mark.parametrize(
    "argument, ending", [("", "running with OpenSSL"), ("early", "stopped without OpenSSL")]
)
def test_an_agent_never_outlives_openssl(shell, argument, ending):
    shell.run("init --machines 3")
    shell.start_agents("m0", "m2")
    for _ in range(10):  # Its first handshakes are under way.
        assert ending in shell.run(f"fleet.toml m1 {argument}", program="exiting_host")


@pytest.mark.skipif(
    not os.environ.get("HEARSAY_LIBRARY") or bool(os.environ.get("SANITIZERS")),
    reason="it takes the shared library, and one that Python can load",
)
def test_a_plugin_that_has_hosted_an_agent_may_be_unloaded(shell):
    program = """if True:
        import _ctypes, ctypes, ssl, sys
        library, agent = ctypes.CDLL(sys.argv[1]), ctypes.c_void_p()
        start = library.hearsay_agent_start
        assert start(b"fleet.toml", b"m0", None, None, ctypes.byref(agent)) == 0
        library.hearsay_agent_destroy(agent)
        _ctypes.dlclose(library._handle)"""
    shell.boot("--machines 1")
    shell.agents["m0"].terminate()
    shell.agents["m0"].finish()
    command = [sys.executable, "-c", program, os.environ["HEARSAY_LIBRARY"]]
    subprocess.run(command, check=True, timeout=PATIENCE, **shell.options)
