"""The commands that send and receive, with a program at the other end."""

import os
import subprocess

from conftest import PATIENCE, slow_to_start

import hearsay


def start(fleet, *arguments):
    command = [os.environ["HEARSAY_PROGRAM"], *arguments, "-f", fleet]
    return subprocess.Popen(command, stdout=subprocess.DEVNULL)


@slow_to_start
def test_receive_answers_every_request_of_a_burst(fleet, w0):
    requests = [w0.try_request(1, b"", PATIENCE) for _ in range(6)]
    with start(fleet, "receive", "--as=w1", "--count=6", "--reply", "x" * 20_000):
        assert [len(w0.wait_for_reply(one).payload) for one in requests] == [20_000] * 6


@slow_to_start
def test_request_waits_for_room_until_its_timeout(fleet, w0):
    while isinstance(w0.send_to_all([1], b"", urgent=True)[0], hearsay.MessageId):
        pass
    w0.abandon()
    assert start(fleet, "request", "--as=w0", "--to=w1", "--timeout=5s", "ping").wait(PATIENCE) == 5


def test_send_says_so_if_its_worker_is_retired_while_it_waits(fleet, w1):
    with start(fleet, "send", "--as=w0", "--to=w1", f"--timeout={PATIENCE}s", "job") as sender:
        w1.receive(PATIENCE)
        assert start(fleet, "fleet", "retire", "worker", "w0").wait(PATIENCE) == 0
    assert sender.returncode == 8
