"""Appends that overlap keep their order, also where the first must wait for room."""

import asyncio

import pytest
from conftest import PATIENCE, in_event_loop, run

import hearsay

# More than a ring holds. Where a large one finds no room, a small one still would.
SIZES = [300_000, 10] * 10


@in_event_loop
async def test_those_of_tasks_do(fleet_file):
    records = [bytes([place]) * size for place, size in enumerate(SIZES)]
    with hearsay.Agent(fleet_file, "m1"):
        with hearsay.Agent(fleet_file, "m0"):
            worker = await hearsay.AsyncWorker(fleet_file, "w0", timeout=PATIENCE)
            log = await worker.open_log()
        appends = [asyncio.create_task(log.append(record)) for record in records]
        await asyncio.sleep(0)
        with pytest.raises(hearsay.TimedOut, match="earlier appends"):
            await log.append(b"late", 0.01)
        appends.pop(9).cancel()
        del records[9]
        with hearsay.Agent(fleet_file, "m0"):
            await asyncio.gather(*appends)
            await worker.wait_for_copies(log.commit())
            saved = [record[0] async for record in await worker.read_log(0)]
            await worker.close()
    assert saved == [record[0] for record in records]


def test_those_of_greenlets_do(fleet_file):
    program = f"""
        from gevent import monkey; monkey.patch_all()
        import gevent, hearsay
        with hearsay.Agent(FLEET, "m1"):
            with hearsay.Agent(FLEET, "m0"):
                worker = hearsay.Worker(FLEET, "w0", timeout=None)
                log = worker.open_log()
            records = [bytes([place]) * size for place, size in enumerate({SIZES})]
            appends = [gevent.spawn(log.append, record) for record in records]
            gevent.sleep(0)
            with hearsay.Agent(FLEET, "m0"):
                gevent.joinall(appends, raise_error=True)
                worker.wait_for_copies(log.commit())
                print([record[0] for record in worker.read_log(0)])
                worker.close()"""
    assert run(fleet_file, program) == f"{list(range(len(SIZES)))}\n"
