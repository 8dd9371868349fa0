"""A `close` in C++ confirms nothing when it runs because its thread was taken from its work."""

import os

import pytest

ORDERLY = ["main_returns", "thread_returns"]
CUT_SHORT = ["pthread_exit", "pthread_cancel", "exit", "exit_elsewhere", "quick_exit", "signal"]


@pytest.mark.parametrize("ending", ORDERLY + CUT_SHORT)
def test_delivered_means_done(shell, ending):
    if ending == "signal" and os.environ.get("SANITIZERS") == "thread":
        pytest.skip("it rightly objects to a `close` in a signal handler")
    shell.boot("--machines 1 --workers 2")
    consumer = shell.start(f"fleet.toml {ending}", program="ending_consumer")
    said = shell.run("send --from w0 --to w1 job", int(ending in CUT_SHORT))
    assert consumer.finish() == 0
    assert consumer.text() == ("done\n" if ending in ORDERLY else "")
    assert ("unknown" in said) == (ending in CUT_SHORT)
