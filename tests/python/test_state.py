import asyncio

import pytest
from conftest import PATIENCE, eventually, take

import hearsay


def test_a_keeper_is_named_until_it_lets_go(fleet, w0, w1):
    w0.send(w1.id, b"state")
    message = take(w1)
    with pytest.raises(hearsay.InvalidArgument):
        w1.hold(w0.id, hearsay.Stamp(w0.incarnation, 1000))
    w1.hold(w0.id, message.stamp)
    with hearsay.Observer(fleet, "m0") as observer:
        (keeper,) = eventually(lambda: w1.stats() and observer.freshest(w0.id).keepers)
        assert (keeper.worker, keeper.stamp) == (w1.id, message.stamp)
        w1.hold(w0.id, None)
        eventually(lambda: w1.stats() and not w0.freshest(w0.id).keepers)


def test_a_save_and_a_fetch_say_which_machine_they_wait_for(fleet_file):
    obstacles = hearsay.StateObstacle
    with hearsay.Agent(fleet_file, "m0"):
        with hearsay.Agent(fleet_file, "m1"):
            w0 = hearsay.Worker(fleet_file, "w0", timeout=PATIENCE)
            w0.wait_for_copies(w0.publish(b"saved"), PATIENCE)
            assert w0.fetch(w0.id, PATIENCE).obstacle == obstacles.NONE
        with w0:
            unsaved = w0.publish(b"unsaved")
            why = (obstacles.TOO_FEW_WITNESSES, [1])
            eventually(lambda: w0.health().saving == [(w0.id, *why)])
            with pytest.raises(hearsay.TimedOut, match="too few witnesses.*m1"):
                w0.wait_for_copies(unsaved, 0.25)
            status = w0.status()
            assert (status.state_obstacle, status.state_awaited) == why
            state = w0.fetch(w0.id, PATIENCE)
            assert (state.obstacle, state.awaited) == why


def test_a_dead_workers_state_is_fetched(fleet, w0, w1):
    stamp = w0.publish(b"\0precious")
    w0.wait_for_copies(stamp, PATIENCE)
    w0.abandon()
    state = w1.fetch(w0.id, PATIENCE)
    assert (state.worker, state.stamp, state.bytes) == (w0.id, stamp, b"\0precious")
    assert w1.knows(w0.id) >= stamp
    assert state.incarnations == [stamp.incarnation]
    with hearsay.Observer(fleet, "m1") as observer:
        states = {state.worker: state.bytes for state in observer.snapshot(PATIENCE)}
        assert states == {0: b"\0precious", 1: b"", 2: b"", 3: b""}
        assert list(observer.snapshot(PATIENCE, workers=[])) == []
        (bare,) = observer.snapshot(PATIENCE, workers=[w0.id], with_bytes=False)
        assert (bare.stamp, bare.bytes, bare.size) == (stamp, b"", state.size) == (stamp, b"", 9)
        assert len(set(bare.kept_on)) == bare.copies > 0
        with pytest.raises(hearsay.Empty):
            observer.fetch(w0.id, PATIENCE, incarnation=stamp.incarnation + 1)


def test_bad_state_calls_are_refused(w0):
    with pytest.raises(hearsay.TooLarge, match="max_state_bytes"):
        w0.publish(bytes(65537))
    with pytest.raises(hearsay.UnknownWorker):
        w0.fetch(9, PATIENCE)
    with pytest.raises(hearsay.InvalidArgument):
        w0.wait_for_copies(w0.tick(), PATIENCE)
    snapshot = w0.snapshot(PATIENCE)
    w0.abandon()
    with pytest.raises(hearsay.Closed):
        list(snapshot)


def test_an_async_worker_publishes_and_fetches(fleet, w1):
    async def run():
        async with hearsay.AsyncWorker(fleet, "w0", timeout=PATIENCE) as worker:
            await worker.wait_for_copies(worker.publish(b"mine"), PATIENCE)
            w1.publish(b"yours")
            assert (await worker.fetch(w1.id, PATIENCE)).bytes == b"yours"
            return {state.bytes async for state in worker.snapshot(PATIENCE)}

    assert asyncio.run(run()) == {b"mine", b"yours", b""}


@pytest.mark.parametrize(
    "about, named", [(True, True), (["w2"], True), (["w3"], False), ((), False)]
)
def test_news_names_the_third_parties_asked_about(open_worker, w0, about, named):
    w1, w2 = open_worker("w1", news_about=about), open_worker("w2")
    messages, stamps = [], [hearsay.Stamp()]
    for _ in range(2):
        w2.send(w0.id, b"")
        stamps.append(take(w0).stamp)
        w0.send(w1.id, b"payload")
        messages.append(take(w1))
    for message, before, after in zip(messages, stamps, stamps[1:]):
        assert message.payload == b"payload"
        assert message.news.entries == (((w2.id, before, after),) if named else ())


def test_news_about_takes_only_names_in_the_fleet(open_worker):
    with pytest.raises(hearsay.UnknownWorker, match="w9"):
        open_worker("w1", news_about=["w9"])
    with pytest.raises(TypeError, match="list of names"):
        open_worker("w1", news_about="w2")


def test_a_snapshot_goes_on_where_its_last_loop_stopped(w0):
    snapshot = w0.snapshot(PATIENCE)
    first = next(iter(snapshot))
    assert sorted(state.worker for state in [first, *snapshot]) == [0, 1, 2, 3]


def test_a_snapshot_that_timed_out_never_passes_for_whole(fleet_file):
    with hearsay.Agent(fleet_file, "m0"):
        observer = hearsay.Observer(fleet_file, timeout=PATIENCE)
    snapshot = observer.snapshot(0)
    for _ in range(2):
        with pytest.raises(hearsay.TimedOut):
            list(snapshot)
