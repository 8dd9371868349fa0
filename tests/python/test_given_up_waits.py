"""A wait that is given up leaves nothing in the library."""

import json

import pytest
from conftest import PATIENCE, in_event_loop, take

import hearsay
from hearsay import _native


@in_event_loop
async def test_a_wait_for_an_outcome_takes_its_watch_back(fleet, w1):
    async with hearsay.AsyncWorker(fleet, "w0", timeout=PATIENCE) as worker:
        sent = await worker.send(1, b"")
        with pytest.raises(hearsay.TimedOut):
            await worker.wait_for_outcome(sent, 0)
        take(w1)
        await worker.flush()
        assert _native.next_watched_outcome(worker._handle) is None
        assert await worker.wait_for_outcome(json.loads(json.dumps(sent))) == "delivered"
