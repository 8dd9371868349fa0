import math

import pytest
from conftest import PATIENCE, eventually, fates, in_event_loop, take

import hearsay
from hearsay import Fate


def test_a_successor_takes_over_the_backlog_and_is_told_what_was_in_hand(w0, w1, open_worker):
    w1.set_queue_grace(PATIENCE)
    ids = [w0.send(w1.id, text) for text in (b"poison", b"next")]
    w1.receive(PATIENCE)
    w1.abandon()
    successor = open_worker("w1")
    assert successor.left_unsettled() == [(ids[0], ids[0], Fate.UNKNOWN)]
    assert take(successor).payload == b"next"
    assert fates(w0) == [Fate.UNKNOWN, Fate.DELIVERED]


def test_a_drain_for_a_successor_leaves_it_the_later_messages(w0, w1, open_worker):
    w1.set_queue_grace(PATIENCE)
    w0.send(w1.id, b"early")
    eventually(lambda: w1.stats().unread == 1)
    w1.stop_receiving(for_successor=True)
    w0.send(w1.id, b"late")
    eventually(lambda: w1.stats().unread == 2)
    assert take(w1).payload == b"early"
    assert list(w1) == []
    w1.close()
    assert take(open_worker("w1")).payload == b"late"


@in_event_loop
async def test_a_fresh_queue_fails_the_backlog(fleet, w0, w1):
    w1.set_queue_grace(10 * PATIENCE)
    w0.send(w1.id, b"old")
    eventually(lambda: w1.stats().unread == 1)
    w1.close()
    async with hearsay.AsyncWorker(fleet, "w1", timeout=PATIENCE, fresh_queue=True) as worker:
        assert fates(w0) == [Fate.NOT_DELIVERED]
        assert worker.try_receive() is None


@pytest.mark.parametrize("grace", [-1, math.nan, math.inf, 86_401])
def test_an_impossible_grace_is_refused(w0, grace):
    with pytest.raises(hearsay.InvalidArgument):
        w0.set_queue_grace(grace)


def test_text_does_not_pass_for_the_wish_to_drop_a_backlog(fleet_file):
    with pytest.raises(TypeError):
        hearsay.Worker(fleet_file, "w0", fresh_queue="false")
