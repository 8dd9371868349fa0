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


def test_a_snapshot_is_sure_after_a_column_is_reused(fleet, open_worker):
    deadline = time.monotonic() + PATIENCE
    while (worker := open_worker("fresh", join=True)).id < 1 << 16:
        assert time.monotonic() < deadline
        worker.retire_at_close()
        worker.close(PATIENCE)
        time.sleep(2)
    subprocess.run([os.environ["HEARSAY_PROGRAM"], "snapshot", "-f", fleet], check=True)
