"""A `close` in C++ confirms nothing when it runs because its thread was taken from its work."""

import os

import pytest

ORDERLY = ["main_returns", "thread_returns", "under_c_clean_up"]
CUT_SHORT = ["pthread_exit", "pthread_cancel", "exit", "exit_elsewhere", "quick_exit", "signal"]
CUT_SHORT += ["exit_without_tables", "fibre", "private_catch"]


@pytest.mark.parametrize("ending", ORDERLY + CUT_SHORT)
def test_delivered_means_done(shell, ending):
    if ending == "signal" and os.environ.get("SANITIZERS") == "thread":
        pytest.skip("it rightly objects to a `close` in a signal handler")
    if ending in ("fibre", "private_catch") and os.environ.get("SANITIZERS"):
        pytest.skip("they follow neither a change of stacks nor another runtime's exceptions")
    shell.boot("--machines 1 --workers 2")
    consumer = shell.start(f"fleet.toml {ending}", program="ending_consumer")
    said = shell.run("send --from w0 --to w1 job", int(ending in CUT_SHORT))
    assert consumer.finish() == 0
    assert consumer.text() == ("done\n" if ending in ORDERLY else "")
    assert ("unknown" in said) == (ending in CUT_SHORT)


@pytest.mark.parametrize("ending, told_again", [("take_and_return", 0), ("take_and_exit", 1)])
def test_an_exit_leaves_word_of_a_failure_to_the_successor(shell, ending, told_again):
    shell.boot("--machines 1 --workers 2")
    assert shell.run(f"fleet.toml {ending}", program="ending_consumer") == "1\n"
    assert shell.run("fleet.toml only_take", program="ending_consumer") == f"{told_again}\n"


def test_a_library_with_its_own_runtime_does_not_vouch_for_its_hosts_catch(shell):
    if os.environ.get("SANITIZERS"):
        pytest.skip("they do not follow another runtime")
    shell.run("fleet.toml catch_over_private", program="ending_consumer")
