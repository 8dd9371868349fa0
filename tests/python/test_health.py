import asyncio
import math
import time

import pytest
from conftest import PATIENCE, eventually, take

import hearsay
from hearsay import Cause, Holdup, IncidentKind


@pytest.fixture
def observer(fleet):
    with hearsay.Observer(fleet, "m1", timeout=PATIENCE) as opened:
        yield opened


def test_a_busy_worker_is_alive_until_its_block_ends(w0, observer):
    def last_life():
        return time.monotonic() - observer.presence(0).silent_for

    with w0.busy(3600):
        with w0.busy(1):
            pass
        last_call = time.monotonic()
        eventually(lambda: last_life() > last_call + 2)
        assert eventually(lambda: observer.health().busy)[0].remaining > 3000
    eventually(lambda: observer.presence(0).cause == Cause.STALLED)
    eventually(lambda: not observer.health().busy)


@pytest.mark.parametrize("seconds", [-1, math.nan, math.inf, 86_401])
def test_an_impossible_busy_time_is_refused(w0, seconds):
    with pytest.raises(hearsay.InvalidArgument, match="0 to 24 hours"), w0.busy(seconds):
        pass


def test_an_async_worker_is_alive_while_its_loop_runs(fleet, observer):
    async def main():
        async with hearsay.AsyncWorker(fleet, "w0", timeout=PATIENCE):
            last_call = time.monotonic()
            while time.monotonic() - observer.presence(0).silent_for < last_call + 2:
                await asyncio.sleep(0.01)
            # This blocks the loop.
            eventually(lambda: observer.presence(0).cause == Cause.STALLED)

    asyncio.run(asyncio.wait_for(main(), PATIENCE))


def test_health_has_backlogs_crash_loops_and_history(open_worker, w1, observer):
    for _ in range(3):
        open_worker("w2").abandon()
    reader = open_worker("w0")
    for _ in range(5):
        w1.send(reader.id, b"")
    assert eventually(lambda: observer.health().backlogs)[0].feeders == [(w1.id, 5)]
    assert eventually(lambda: observer.health().crash_loops)[0][:2] == (2, 3)
    history = observer.health().history
    assert sum(one.times for one in history if one.kind == IncidentKind.CRASHED) == 3
    assert observer.status().version == hearsay.__version__


def test_health_names_what_slow_messages_wait_for(w0, w1, observer):
    deadline = time.monotonic() + 60
    while not (slow := observer.health().slow):
        assert time.monotonic() < deadline
        w0.send(w1.id, b"late")
        time.sleep(0.4)
        take(w1)
    assert slow[0][:3] == (w1.id, w0.id, Holdup.READER)
    assert slow[0].percent > 50 and slow[0].wait > 0.25
