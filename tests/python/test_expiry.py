import asyncio
import math

import pytest
from conftest import PATIENCE

import hearsay
from hearsay import Fate


def test_an_expired_message_fails_while_its_receiver_does_not_read(w0, w1):
    w0.send(w1.id, b"stale", expires=0.05)
    w0.try_send(w1.id, b"stale", expires=0)
    with pytest.raises(hearsay.Undelivered):
        w0.flush(PATIENCE)
    assert {outcome.fate for outcome in w0.outcomes()} == {Fate.NOT_DELIVERED}
    w0.send(w1.id, b"fresh", expires=3600)
    assert w1.receive(PATIENCE).payload == b"fresh"


def test_an_async_send_can_expire(fleet, w1):
    async def main():
        async with hearsay.AsyncWorker(fleet, "w0", timeout=PATIENCE) as worker:
            await worker.send(w1.id, b"stale", expires=0.05)
            with pytest.raises(hearsay.Undelivered):
                await worker.flush(PATIENCE)

    asyncio.run(main())
    assert w1.try_receive() is None


@pytest.mark.parametrize("expires", [math.nan, 31 * 86_400])
def test_an_impossible_expiry_is_refused(w0, expires):
    with pytest.raises(hearsay.InvalidArgument):
        w0.send(1, b"", expires=expires)
    assert w0.stats().sent == 0
