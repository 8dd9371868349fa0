"""Under `Confirm.MANUAL`, one `confirm` covers a batch, and never another handler's message."""

import asyncio
from concurrent.futures import ThreadPoolExecutor

import pytest
from conftest import PATIENCE, eventually, fates, in_event_loop, run, slow_to_start, take_in_task

import hearsay
from hearsay import AsyncWorker, Confirm, Fate, Unsettled


def in_new_thread(call, *arguments):
    with ThreadPoolExecutor(1) as pool:
        return pool.submit(call, *arguments).result()


def test_a_batch_is_confirmed_by_its_last_message_from_any_thread(w0, open_worker):
    worker = open_worker("w1", confirm=Confirm.MANUAL)
    w0.send_to_all([1] * 5, b"")
    ids = [worker.receive(PATIENCE).id for _ in range(5)]
    worker.reject(ids[1])
    in_new_thread(worker.confirm, ids[3])
    worker.abandon()
    assert [fate is Fate.DELIVERED for fate in fates(w0)] == [True, False, True, True, False]


def test_a_second_thread_is_refused_until_the_firsts_messages_are_settled(w0, open_worker):
    worker = open_worker("w1", confirm=Confirm.MANUAL)
    w0.send_to_all([1] * 2, b"")
    first = in_new_thread(worker.receive, PATIENCE)
    for ask in (worker.try_receive, lambda: in_new_thread(worker.receive, PATIENCE)):
        with pytest.raises(Unsettled, match="another thread or task.*INDIVIDUAL"):
            ask()
    worker.confirm(first)
    assert worker.receive(PATIENCE).id.number == 2


@in_event_loop
async def test_a_second_task_is_refused_but_not_one_that_only_runs_the_receive(fleet, w0):
    async with AsyncWorker(fleet, "w1", confirm=Confirm.MANUAL) as worker:
        w0.send_to_all([1] * 5, b"")
        await worker.receive()
        await asyncio.wait_for(worker.receive(), PATIENCE)
        await asyncio.create_task(worker.receive())
        with pytest.raises(Unsettled, match="another thread or task"):
            await asyncio.create_task(take_in_task(worker))
        worker.confirm(await asyncio.ensure_future(anext(aiter(worker))))
        await asyncio.create_task(take_in_task(worker))
    assert fates(w0) == [Fate.DELIVERED] * 5


@pytest.mark.parametrize("patch", ["monkey.patch_all()", "monkey.patch_all(thread=False)", "pass"])
@slow_to_start
def test_a_second_greenlet_is_refused(fleet, w0, patch):
    w0.send_to_all([1] * 3, b"")
    program = f"""
        from gevent import monkey; {patch}
        import gevent, hearsay
        worker = hearsay.Worker(FLEET, "w1", confirm="manual", timeout=60)
        gevent.spawn(lambda: (worker.receive(), worker.receive())).get()
        try:
            worker.confirm(worker.receive())
        except hearsay.Unsettled:
            print("refused")"""
    assert run(fleet, program) == "refused\n"


def test_a_batch_with_many_gaps_is_confirmed_message_by_message(w0, open_worker):
    worker, batch = open_worker("w1", confirm=Confirm.MANUAL), []
    for _ in range(10):
        for _ in range(500):
            w0.send(1, b"", expires=0)
            w0.send(1, b"")
        batch += [worker.receive(PATIENCE).id for _ in range(500)]
    for id in batch:
        worker.confirm(id)
        worker.confirm(batch[0])
    worker.close()
    told = []
    eventually(lambda: told.extend(w0.outcomes()) or (told and told[-1].last >= batch[-1]))
    assert [one.first for one in told if one.fate is Fate.DELIVERED] == batch
    with pytest.raises(hearsay.Closed):
        worker.confirm(batch[0])
