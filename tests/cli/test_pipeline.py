"""The example pipeline loses and reorders nothing through what operators do to it.

PIPELINE_BACKLOG and PIPELINE_RATE set the sizes.
"""

import os
import signal
import socket

from conftest import eventually
from pipeline_rig import INGESTS

BACKLOG = int(os.environ.get("PIPELINE_BACKLOG", 40_000))
RATE = int(os.environ.get("PIPELINE_RATE", 4_000))  # Samples fed, and messages read by SLOW.
SLOW = "aggregator-0"

pytest_plugins = ["pipeline_rig"]


def fall_behind(rig, flags=""):
    rig.start(f"-batch 1 {flags}", f"-rate {RATE}")
    while rig.unread(SLOW) < BACKLOG:
        rig.feed(max(BACKLOG // 10, 20_000))
        eventually(lambda: sum(one["accepted"] for one in rig.stats()) == rig.sent)


def test_deploy_close(rig):
    fall_behind(rig)
    with rig.feeding(RATE):
        rig.stop(SLOW)
        assert rig.query()["FromKeepers"] == [SLOW]
        rig.worker(SLOW).wait_for("running")
    assert rig.tally() == {}


def test_deploy_drain(rig):
    fall_behind(rig, "-drain")
    with rig.feeding(RATE):
        rig.stop(SLOW)
        rig.worker(SLOW).wait_for("running")
    assert rig.tally() == {}


def test_deploy_everything(rig):
    fall_behind(rig)
    for name in sorted(rig.workers, key=lambda name: name not in INGESTS):
        rig.stop(name)
        rig.worker(name).wait_for("running")
    # An ingest that closes gives up hearing of what is still queued.
    assert set(rig.tally()) <= {"unknown"}


def test_oom(rig):
    fall_behind(rig)
    with rig.feeding(RATE):
        rig.stop(SLOW, signal.SIGKILL)
        rig.obey(f"start {SLOW}")
        rig.worker(SLOW).wait_for("running")
    found = rig.tally()
    # It has at most four rounds in hand, and there are five a second.
    assert found.pop("lost", 0) <= found.pop("unknown", 0) <= RATE * 4 / 5
    assert found == {}


def test_query_behind_backlog(rig):
    fall_behind(rig)
    answer = rig.query()
    print(f"figures: {answer['Millis']} ms")
    assert not answer["FromKeepers"] and not answer["Missing"]
    assert 0 < sum(answer["Count"]) < 2 * rig.sent


def test_autoscale(rig, shell):
    rig.start()
    with rig.feeding(RATE):
        for number in range(6, 12):
            rig.machine(f"n{number}", number)
            rig.worker(f"aggregator-{number}", f"n{number}")
        rig.await_aggregators(12)
        eventually(lambda: rig.query("pipeline.batches")["Rows"] == 12 * len(INGESTS))
        for number in range(6, 12):
            rig.stop(f"aggregator-{number}", signal.SIGUSR1)
            shell.run(f"leave -m n{number}")
        rig.await_aggregators(6)
    assert rig.tally() == {}


def test_big_state(rig):
    rig.start()
    rig.feed(200_000, series=200_000)
    assert rig.tally() == {}
    eventually(lambda: rig.query()["Logged"] == 0)
    for name in INGESTS:
        rig.stop(name)
        rig.worker(name)
    rig.stop(SLOW, signal.SIGKILL)
    rig.worker(SLOW).wait_for("pulling from")
    rig.workers[SLOW].wait_for("running")
    eventually(lambda: not rig.query()["FromKeepers"])
    assert rig.tally() == {}
    assert rig.query()["Rows"] == 2 * 200_000


def test_replace_machines(rig, shell):
    """Half go with no warning. Only those may lose messages, and their senders are told."""
    rig.start("-batch 1")
    file = (shell.folder / "fleet.toml").read_bytes()
    with rig.feeding(RATE):
        for number in range(6):
            name = f"aggregator-{number}"
            rig.machine(f"second{number}", number)
            rig.stop(name, signal.SIGUSR2)
            rig.worker(name, f"second{number}").wait_for("running")
            shell.run(f"leave -m n{number}")
    assert rig.tally() == {}
    with rig.feeding(RATE):
        for number in range(6):
            name = f"aggregator-{number}"
            rig.destroy_machine_of(name)
            rig.machine(f"third{number}", number)
            rig.obey(f"take-over {name}")
            rig.worker(name, f"third{number}", "-take-over").wait_for("running")
    found = rig.tally()
    assert "late" not in found
    assert 0 < found.pop("lost") <= sum(found.values())
    assert (shell.folder / "fleet.toml").read_bytes() == file


def test_a_bad_line_is_named_and_costs_no_other(rig):
    rig.start()
    with socket.create_connection(("127.0.0.1", rig.port(INGESTS[0], "statsd"))) as link:
        link.sendall(b"api.a:1|c\r\napi.b:many|c\napi.c:NaN|g\napi.d:2.5|g\n")
    rig.sent = 2
    assert rig.tally() == {}
    assert rig.query("api.d")["Last"] == 2.5
    rig.workers[INGESTS[0]].wait_for("api.b:many")
