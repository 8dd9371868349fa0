import asyncio
import os
import subprocess
import time

import pytest
from conftest import PATIENCE, eventually, take

import hearsay


def test_a_name_joins_retires_and_joins_as_another_worker(open_worker, w0):
    with pytest.raises(TypeError, match="join takes True or False"):
        open_worker("fresh", join="no")
    first = open_worker("fresh", join=True)
    first.send(w0.id, b"hello")
    assert take(w0).sender == first.id
    first.retire_at_close()
    first.close(PATIENCE)
    second = open_worker("fresh", join=True)
    assert second.id != first.id
    with pytest.raises(hearsay.UnknownWorker):
        second.send(first.id, b"too late")


def test_a_task_joins_and_retires(fleet):
    async def visit():
        async with hearsay.AsyncWorker(fleet, "fresh", timeout=PATIENCE, join=True) as worker:
            worker.retire_at_close()
            return worker.id

    assert asyncio.run(visit()) != asyncio.run(visit())


def test_a_retirement_outwaits_a_restart_of_the_agent_while_other_tasks_run(fleet_file):
    async def retire():
        with hearsay.Agent(fleet_file, "m0"):
            worker = await hearsay.AsyncWorker(fleet_file, "w0", timeout=PATIENCE)
        worker.retire_at_close()
        closing = asyncio.create_task(worker.close(PATIENCE))
        await asyncio.wait([closing], timeout=3)  # Longer than any one attempt.
        assert not closing.done(), closing.exception()
        with hearsay.Agent(fleet_file, "m0"):
            await closing
            with hearsay.Worker(fleet_file, "w2", timeout=PATIENCE) as other:
                eventually(lambda: "w0" not in [member.name for member in other.members()])

    with hearsay.Agent(fleet_file, "m1"):
        asyncio.run(retire())


def test_a_retirement_that_finds_no_agent_fails(fleet_file):
    with hearsay.Agent(fleet_file, "m0"), hearsay.Agent(fleet_file, "m1"):
        worker = hearsay.Worker(fleet_file, "w0", timeout=PATIENCE)
    worker.retire_at_close()
    with pytest.raises(hearsay.NoAgent, match="cannot retire"):
        worker.close(0)


def test_commands_and_watches_tell_the_owners_of_a_column_apart(fleet, open_worker, w0):
    def run(*words):
        return subprocess.check_output([os.environ["HEARSAY_PROGRAM"], *words, "-f", fleet])

    watch = w0.watch()
    deadline = time.monotonic() + PATIENCE
    while True:
        worker = open_worker("fresh", join=True)
        unread = w0.stats().unread
        worker.send(w0.id, b"unread")
        eventually(lambda: w0.stats().unread > unread)
        if worker.id >= 1 << 16:
            break
        assert time.monotonic() < deadline
        worker.retire_at_close()
        with pytest.raises(hearsay.TimedOut):
            worker.close(2)
    run("snapshot")
    run("purge", "w0", "--from", "fresh")
    for _ in range(unread):
        assert take(w0).sender != worker.id
    assert b"Purged 1 message" in run("purge", "w0", "--from", "fresh")
    changes = iter(lambda: watch.next(PATIENCE), None)
    assert next(one for one in changes if one.worker == worker.id).kind.name == "STARTED"


@pytest.mark.parametrize("fleet_options", [["--remove-after", "5s"]])
def test_a_worker_is_not_removed_while_its_queue_waits(open_worker, w0):
    first = open_worker("fresh", join=True)
    first.set_queue_grace(PATIENCE)
    w0.send(first.id, b"kept")
    first.close(PATIENCE)
    time.sleep(9)
    assert take(open_worker("fresh", join=True)).sender == w0.id
