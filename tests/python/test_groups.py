import time

import pytest
from conftest import PATIENCE, eventually, in_event_loop

import hearsay


def test_a_member_owns_keys_until_it_leaves(open_worker):
    w0, w1 = open_worker("w0", group="agg"), open_worker("w1", group="agg")
    eventually(lambda: [member.name for member in w0.members("agg")] == ["w0", "w1"])
    owners = w0.owners("agg", "clé", 5)
    assert sorted(owners.workers) == [w0.id, w1.id]
    assert owners == w1.owners("agg", "clé".encode(), 2)
    w1.leave_group(PATIENCE)
    eventually(lambda: [member.draining for member in w0.members("agg")] == [False, True])
    assert w0.owners("agg", "clé", 5).workers == [w0.id]


def test_a_worker_shows_life_between_slow_attempts_to_leave(open_worker, monkeypatch):
    worker, rests = open_worker("w0", group="agg"), []

    def fail_slowly_once(_handle):
        if not rests:
            time.sleep(0.3)
            raise hearsay.NoAgent("the witnesses did not answer")

    monkeypatch.setattr(hearsay._native, "leave_group", fail_slowly_once)
    monkeypatch.setattr(hearsay._waiting, "pause", rests.append)
    worker.leave_group(PATIENCE)
    assert len(rests) == 1
    assert rests[0] <= 0.1


@in_event_loop
async def test_a_group_that_all_have_left_has_no_owner(fleet):
    async with hearsay.AsyncWorker(fleet, "w0", group="agg", timeout=PATIENCE) as worker:
        assert worker.owners("agg", b"").workers == [worker.id]
        await worker.leave_group(PATIENCE)
        with pytest.raises(hearsay.Empty, match="agg"):
            worker.owners("agg", b"")
