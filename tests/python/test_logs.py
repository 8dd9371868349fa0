import os
import random

import pytest
from conftest import PATIENCE, in_event_loop

import hearsay

# More than a ring holds, so that appends wait.
RECORDS = [b"", "é\n\0".encode(), *(random.Random(n).randbytes(n * 997) for n in range(100))]


def save(worker, log):
    version = log.commit()
    worker.wait_for_copies(version, PATIENCE)
    return version


def test_a_log_is_resumed_up_to_its_last_commit_and_read_by_others(open_worker, w0, w1):
    log = w0.open_log(PATIENCE)
    assert not log.stamp.known and list(log) == []
    for record in RECORDS:
        log.append(record, PATIENCE)
    version = save(w0, log)
    log.append(bytearray(b"never committed"))
    w0.abandon()
    with pytest.raises(hearsay.Closed):
        log.commit()
    log = open_worker("w0").open_log(PATIENCE)
    assert (log.stamp, list(log)) == (version, RECORDS)
    with w1.read_log(0, PATIENCE) as stream:
        assert [next(iter(stream)), *stream] == RECORDS
    with pytest.raises(hearsay.Closed):
        list(stream)
    assert w1.read_log(0, PATIENCE, incarnation=version.incarnation).stamp == version
    assert not w1.read_log(0, PATIENCE, incarnation=version.incarnation + 1).stamp.known


def test_only_a_log_that_has_been_read_is_rewritten(open_worker, w0, w1):
    log = w0.open_log(PATIENCE)
    log.append(b"a")
    log.append(b"b")
    save(w0, log)
    w0.abandon()
    w0 = open_worker("w0")
    log = w0.open_log(PATIENCE)
    for _ in log:
        break
    with pytest.raises(hearsay.InvalidArgument, match="to its end"):
        log.begin_rewrite()
    assert list(log) == [b"b"] and not log.wants_rewrite
    for record in RECORDS:
        log.append(record, PATIENCE)
    assert log.wants_rewrite
    log.begin_rewrite()
    log.append(b"all")
    log.end_rewrite()
    save(w0, log)
    assert list(w1.read_log(0, PATIENCE)) == [b"all"]


def test_published_state_changes_to_a_log_only_by_name(open_worker, w0, w1):
    w0.wait_for_copies(w0.publish(b"state"), PATIENCE)
    w0.abandon()
    w0 = open_worker("w0")
    with pytest.raises(hearsay.Incompatible):
        w0.open_log(PATIENCE)
    state = w0.resume(PATIENCE)
    log = w0.open_log(PATIENCE, replaces=state.stamp)
    log.append(state.bytes)
    version = save(w0, log)
    assert list(w1.read_log(0, PATIENCE)) == [b"state"]
    for ask in (w0.resume, lambda timeout: w1.fetch(0, timeout)):
        with pytest.raises(hearsay.Incompatible, match="log"):
            ask(PATIENCE)
    (entry,) = w1.snapshot(PATIENCE, workers=[0])
    assert (entry.obstacle, entry.newer, entry.out_of_reach) == ("kept_as_log", version, True)


def test_a_log_that_replaces_another_outlives_it(open_worker, w0, w1):
    log = w0.open_log(PATIENCE)
    log.append(b"old")
    old = save(w0, log)
    w0.abandon()
    w0 = open_worker("w0")
    log = w0.open_log(PATIENCE, replaces=old)
    log.append(b"new")
    save(w0, log)
    assert list(w1.read_log(0, PATIENCE, incarnation=old.incarnation)) == []


def test_bad_input_is_refused_and_appends_nothing(w0):
    log = w0.open_log(PATIENCE)
    with pytest.raises(hearsay.TooLarge):
        log.append(bytes(512 * 1024 + 1))
    with pytest.raises(TypeError):
        log.append("text")
    with pytest.raises(hearsay.InvalidArgument):
        log.end_rewrite()
    with pytest.raises(hearsay.UnknownWorker):
        w0.read_log(99, PATIENCE)
    save(w0, log)
    assert list(w0.read_log(0, PATIENCE)) == []


def test_waits_end_at_their_timeout_while_the_agent_is_away(fleet_file):
    with hearsay.Agent(fleet_file, "m1"):
        with hearsay.Agent(fleet_file, "m0"):
            worker = hearsay.Worker(fleet_file, "w0", timeout=PATIENCE)
            log = worker.open_log(PATIENCE)
        with pytest.raises(hearsay.TimedOut):
            for _ in range(100):
                log.append(bytes(100_000), 0.05)
        for _ in range(10):  # None of these keeps its place.
            with pytest.raises(hearsay.TimedOut, match="agent"):
                worker.read_log(0, 0.01)
        with hearsay.Agent(fleet_file, "m0"):
            save(worker, log)
            worker.close()


def test_a_forked_child_cannot_write_its_parents_log(parent):
    log = parent.open_log(PATIENCE)
    if (child := os.fork()) == 0:
        try:
            log.append(b"child")
        except hearsay.Forked:
            log.close()
            os._exit(0)
        finally:
            os._exit(1)
    assert os.waitpid(child, 0)[1] == 0
    log.append(b"parent")
    save(parent, log)
    assert list(parent.read_log(0, PATIENCE)) == [b"parent"]


@in_event_loop
async def test_tasks_have_the_same(fleet):
    async with hearsay.AsyncWorker(fleet, "w0", timeout=PATIENCE) as worker:
        log = await worker.open_log()
        for record in RECORDS:
            await log.append(record)
        await worker.wait_for_copies(log.commit())
        assert [record async for record in await worker.read_log(0)] == RECORDS
