"""Only the end of a log, or of a snapshot, ends a loop over it normally."""

import asyncio
import itertools
import signal
import time

import pytest
from conftest import PATIENCE, eventually, in_event_loop

import hearsay

# More than a reader has at hand without its agent.
RECORDS = [b"%100d" % number for number in range(100_000)]


def save(worker, records):
    log = worker.open_log(PATIENCE)
    for record in records:
        log.append(record, PATIENCE)
    worker.wait_for_copies(log.commit(), PATIENCE)


@pytest.fixture
def agent(fleet_file):
    """A list with that of m0, for a test to stop and replace."""
    with hearsay.Agent(fleet_file, "m1"):
        running = [hearsay.Agent(fleet_file, "m0")]
        with hearsay.Worker(fleet_file, "w1", timeout=PATIENCE) as writer:
            save(writer, RECORDS)
        yield running
        stop(running)


def stop(running):
    while running:
        running.pop().__exit__(None, None, None)


class Interrupted(BaseException):
    pass


def test_a_signal_handlers_exception_drops_no_record(w0, w1):
    def interrupt(*_):
        nonlocal is_armed
        if is_armed:
            is_armed = False
            raise Interrupted

    save(w0, RECORDS)
    log, records, is_armed, interrupts = w1.read_log(0, PATIENCE), [], False, 0
    earlier = signal.signal(signal.SIGALRM, interrupt)
    signal.setitimer(signal.ITIMER_REAL, 0.0002, 0.0002)
    try:
        while True:
            try:
                is_armed = True
                records.extend(log)
                is_armed = False
                break
            except Interrupted:
                interrupts += 1
    finally:
        signal.setitimer(signal.ITIMER_REAL, 0)
        signal.signal(signal.SIGALRM, earlier)
    assert interrupts != 0 and len(records) == len(RECORDS) and records == RECORDS


def test_an_iterator_goes_on_after_a_timeout(fleet_file, agent):
    with hearsay.Observer(fleet_file, "m0") as observer:
        log = observer.read_log(1, PATIENCE)
        log._timeout = 0.01
        rows, records = map(bytes, log), []
        stop(agent)
        with pytest.raises(hearsay.TimedOut):
            records.extend(rows)
        agent.append(hearsay.Agent(fleet_file, "m0"))
        log._timeout = PATIENCE
        records.extend(rows)
        assert len(records) == len(RECORDS) and records == RECORDS


@in_event_loop
async def test_an_iterator_goes_on_after_a_cancellation(fleet_file, agent):
    async def read_on():
        async for record in rows:
            records.append(record)

    async with hearsay.AsyncWorker(fleet_file, "w0", timeout=PATIENCE) as worker:
        rows, records = aiter(await worker.read_log(1)), []
        stop(agent)
        with pytest.raises(TimeoutError):
            await asyncio.wait_for(read_on(), 0.05)
        agent.append(hearsay.Agent(fleet_file, "m0"))
        await read_on()
        assert len(records) == len(RECORDS) and records == RECORDS


def test_a_generator_that_is_closed_leaves_the_log_open(w0, w1):
    def relay():
        yield from log

    save(w0, RECORDS[:3])
    log = w1.read_log(0, PATIENCE)
    assert next(relay()) == RECORDS[0]
    assert list(log) == RECORDS[1:3]


def test_each_step_is_a_sign_of_life(w0, w1, open_worker):
    save(w0, [b""] * 1000)
    rows, watcher = iter(w1.read_log(0, PATIENCE)), open_worker("w3")

    def is_stalled():
        time.sleep(0.1)
        return any(one.worker == 1 for one in watcher.silent(0.5).workers)

    next(rows)
    eventually(is_stalled)
    assert not all(is_stalled() for _ in itertools.islice(rows, 500))


def test_a_snapshots_iterator_keeps_raising(fleet_file, agent):
    with hearsay.Observer(fleet_file, "m0") as observer:
        stop(agent)
        states = iter(observer.snapshot(0.01, workers=[0, 1]))
        for _ in range(3):
            with pytest.raises(hearsay.TimedOut):
                next(states)


@in_event_loop
async def test_a_cancelled_snapshots_iterator_keeps_raising(fleet_file, agent):
    with hearsay.Observer(fleet_file, "m0") as observer:
        stop(agent)
        states = aiter(observer.snapshot(workers=[0, 1]))
        with pytest.raises(TimeoutError):
            await asyncio.wait_for(anext(states), 0.01)
        for _ in range(3):
            with pytest.raises(hearsay.Closed, match="before it was whole"):
                await anext(states)
