import asyncio

import pytest
from conftest import PATIENCE, take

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
