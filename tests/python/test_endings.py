"""Whoever handles a message, however that ends and whoever closes: `delivered` means done."""

import itertools
import subprocess
import sys
from pathlib import Path

import pytest
from conftest import PATIENCE, fates, new_fleet_file

import hearsay
from hearsay import Fate

KINDS = ["main", "thread", "pool", "greenlet", "task"]
ENDINGS = ["done", "raise", "cancel", "signal exits", "signal closes"]
CLOSERS = ["with", "with, caught", "finally", "own finally", "atexit", "another"]
ROWS = list(itertools.product(KINDS, ENDINGS, CLOSERS))


@pytest.fixture(scope="module")
def sender(tmp_path_factory):
    with new_fleet_file(tmp_path_factory.mktemp("endings")) as fleet:
        with hearsay.Agent(fleet, "m0"), hearsay.Agent(fleet, "m1"):
            worker = hearsay.Worker(fleet, "w0", timeout=PATIENCE)
            yield fleet, worker
            worker.abandon()


@pytest.mark.parametrize("kind, ending, closer", ROWS)
def test_delivered_means_done(sender, kind, ending, closer):
    fleet, w0 = sender
    program = Path(__file__).with_name("consumer.py")
    command = [sys.executable, program, fleet, kind, ending, closer]
    pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE, "text": True}
    with subprocess.Popen(command, **pipes) as consumer:
        try:
            assert consumer.stdout.readline() == "open\n"
            w0.send(1, b"job")
            out, err = consumer.communicate(timeout=PATIENCE)
        finally:
            consumer.kill()
    if ending == "done":
        assert (fates(w0), out, err) == ([Fate.DELIVERED], "began\ndone\n", "")
    else:
        assert (fates(w0), out) == ([Fate.UNKNOWN], "began\n"), err
