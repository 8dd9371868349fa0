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


@in_event_loop
async def test_a_group_that_all_have_left_has_no_owner(fleet):
    async with hearsay.AsyncWorker(fleet, "w0", group="agg", timeout=PATIENCE) as worker:
        assert worker.owners("agg", b"").workers == [worker.id]
        await worker.leave_group(PATIENCE)
        with pytest.raises(hearsay.Empty, match="agg"):
            worker.owners("agg", b"")
