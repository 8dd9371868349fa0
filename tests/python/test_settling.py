"""Only the program's own word gives `delivered`, and a program that leaves it out is told so."""

import asyncio
import contextlib
import gc
import json
import signal
from concurrent.futures import ThreadPoolExecutor

import pytest
from conftest import PATIENCE, eventually, fates, in_event_loop, take, work

import hearsay
from hearsay import AsyncWorker, Confirm, Fate, Unsettled

WHAT_TO_ADD = r"`with message:`.*confirm\(message\.id\)"


@pytest.mark.parametrize("mode", Confirm)
@pytest.mark.parametrize(
    "error", [LookupError, KeyboardInterrupt, SystemExit, GeneratorExit, asyncio.CancelledError]
)
def test_a_block_confirms_unless_an_exception_leaves_it(w0, open_worker, mode, error):
    worker = open_worker("w1", confirm=mode)
    w0.send_to_all([1] * 3, b"")
    take(worker)
    with pytest.raises(error), worker.receive(PATIENCE):
        work(error)
    take(worker)
    assert fates(w0) == [Fate.DELIVERED, Fate.UNKNOWN, Fate.DELIVERED]
    assert worker.try_receive() is None
    worker.close()


@pytest.mark.parametrize("mode", Confirm)
def test_the_first_settlement_counts(w0, open_worker, mode):
    worker = open_worker("w1", confirm=mode)
    w0.send_to_all([1] * 2, b"")
    with pytest.raises(LookupError), worker.receive(PATIENCE) as message:
        worker.confirm(message.id)
        work(LookupError)
    with worker.receive(PATIENCE) as message:
        worker.reject(message.id)
    worker.close()
    assert fates(w0) == [Fate.DELIVERED, Fate.UNKNOWN]


@pytest.mark.parametrize(
    "name", [lambda one: one, lambda one: one.id, lambda one: json.loads(json.dumps(one.id))]
)
@pytest.mark.parametrize("verb, fate", [("confirm", Fate.DELIVERED), ("reject", Fate.UNKNOWN)])
def test_a_message_is_named_by_itself_or_its_id(w0, w1, name, verb, fate):
    w0.send(1, b"")
    getattr(w1, verb)(name(w1.receive(PATIENCE)))
    w1.close()
    assert fates(w0) == [fate]


@pytest.mark.parametrize("mode", Confirm)
@pytest.mark.parametrize("verb", ["confirm", "reject"])
def test_settling_what_was_never_received_is_refused(w0, open_worker, mode, verb):
    worker = open_worker("w1", confirm=mode)
    w0.send(1, b"")
    id = worker.receive(PATIENCE).id
    for wrong in ({"number": 2}, {"number": 0}, {"sender": 2}, {"receiver": 3}):
        with pytest.raises(hearsay.InvalidArgument):
            getattr(worker, verb)(id._replace(**wrong))
    assert worker.has_unsettled()
    worker.abandon()
    assert fates(w0) == [Fate.UNKNOWN]


@pytest.mark.parametrize(
    "ask", [lambda w: w.receive(PATIENCE), lambda w: w.try_receive(), lambda w: next(iter(w))]
)
def test_a_second_receive_says_what_to_add_and_takes_nothing(w0, w1, ask):
    w0.send(1, b"first")
    first = w1.receive(PATIENCE)
    with pytest.raises(Unsettled, match=WHAT_TO_ADD + ".*INDIVIDUAL"):
        ask(w1)
    w0.send(1, b"second")
    eventually(lambda: w1.stats().unread)
    with pytest.raises(Unsettled):
        ask(w1)
    w1.confirm(first.id)
    assert ask(w1).payload == b"second"


@in_event_loop
async def test_a_task_that_forgets_to_settle_is_told_too(fleet, w0):
    with pytest.raises(Unsettled, match=WHAT_TO_ADD):
        async with AsyncWorker(fleet, "w1") as worker:
            w0.send(1, b"")
            async for _ in worker:
                pass
    assert fates(w0) == [Fate.UNKNOWN]


@in_event_loop
async def test_a_task_that_fails_before_it_has_waited_ends_its_worker(fleet, w0):
    with pytest.raises(LookupError):
        async with AsyncWorker(fleet, "w1") as worker:
            w0.send(1, b"")
            eventually(worker.try_receive)
            raise LookupError
    assert fates(w0) == [Fate.UNKNOWN]


@pytest.mark.parametrize("mode", Confirm)
def test_a_close_ends_the_worker_and_then_says_what_to_add(w0, open_worker, mode):
    with pytest.raises(Unsettled, match=WHAT_TO_ADD), open_worker("w1", confirm=mode) as worker:
        w0.send(1, b"")
        worker.receive(PATIENCE)
    assert fates(w0) == [Fate.UNKNOWN]
    eventually(lambda: w0.presence(1).cause is hearsay.Cause.CLOSED)


@pytest.mark.parametrize(
    "naming, error",
    [
        (lambda: Confirm.AUTOMATIC, AttributeError),
        (lambda: Confirm["AUTOMATIC"], KeyError),
        (lambda: hearsay.Worker("fleet.toml", "w0", confirm="automatic"), ValueError),
        (lambda: AsyncWorker("fleet.toml", "w0", confirm="automatic"), ValueError),
    ],
)
def test_a_program_that_names_automatic_is_told_what_to_do(naming, error):
    with pytest.raises(error, match="ONE_AT_A_TIME.*" + WHAT_TO_ADD):
        naming()


def test_a_drain_confirms_nothing_that_ctrl_c_cut_short(w0, w1):
    def process(message):
        with contextlib.suppress(KeyboardInterrupt), message:
            if message.payload == b"long":
                signal.raise_signal(signal.SIGINT)
            return True

    for payload in (b"short", b"long", b"short"):
        w0.send(1, payload)
    eventually(lambda: w1.stats().unread == 3)
    previous = signal.signal(signal.SIGINT, signal.default_int_handler)
    try:
        while process(w1.receive()):
            pass
    finally:
        signal.signal(signal.SIGINT, previous)
    w1.stop_receiving()
    assert list(map(process, w1)) == [True]
    w1.close()
    assert fates(w0) == [Fate.DELIVERED, Fate.UNKNOWN, Fate.DELIVERED]


def test_a_program_that_has_lost_track_rejects_all_that_it_has(w0, open_worker):
    worker = open_worker("w1", confirm=Confirm.INDIVIDUAL)
    worker.reject()
    w0.send_to_all([1] * 4, b"")
    worker.confirm([worker.receive(PATIENCE) for _ in range(3)][1])
    worker.reject()
    assert not worker.has_unsettled()
    take(worker)
    assert fates(w0) == [Fate.UNKNOWN, Fate.DELIVERED] * 2


def test_a_pools_job_confirms_while_the_pool_keeps_its_thread(w0, w1):
    w0.send(1, b"")
    with ThreadPoolExecutor() as pool:
        pool.submit(take, w1)
        assert fates(w0) == [Fate.DELIVERED]


def test_single_messages_are_settled_by_any_thread_in_any_order(w0, open_worker):
    def handle(message):
        with message:
            work(message.id.number == 3 and LookupError)

    worker = open_worker("w1", confirm=Confirm.INDIVIDUAL)
    w0.send_to_all([1] * 4, b"")
    with ThreadPoolExecutor(1) as pool:
        for message in reversed([worker.receive(PATIENCE) for _ in range(4)]):
            pool.submit(handle, message)
    assert fates(w0) == [Fate.DELIVERED, Fate.DELIVERED, Fate.UNKNOWN, Fate.DELIVERED]


@in_event_loop
async def test_a_task_confirms_no_message_of_another(fleet, w0):
    async def handle(worker):
        async for message in worker:
            with message:
                await (stuck if message.payload == b"slow" else asyncio.sleep(0))
            fast_is_done.set()

    stuck, fast_is_done = asyncio.Future(), asyncio.Event()
    async with AsyncWorker(fleet, "w1", confirm=Confirm.INDIVIDUAL) as worker:
        tasks = asyncio.gather(handle(worker), handle(worker))
        w0.send(worker.id, b"slow")
        w0.send(worker.id, b"fast")
        await fast_is_done.wait()
        tasks.cancel()
        await asyncio.wait([tasks])
    assert fates(w0) == [Fate.UNKNOWN, Fate.DELIVERED]


@in_event_loop
async def test_polling_with_wait_for_loses_no_message(fleet, w0):
    async with AsyncWorker(fleet, "w1") as worker:
        for number in range(1, 201):
            w0.send(1, b"")
            message = None
            while message is None:
                with contextlib.suppress(TimeoutError):
                    message = await asyncio.wait_for(worker.receive(), 0.0001)
            with message:
                assert message.id.number == number
    assert fates(w0) == [Fate.DELIVERED] * 200


@pytest.mark.parametrize("closes", [False, True])
@pytest.mark.parametrize("error", [None, LookupError])
def test_a_block_that_outlives_its_worker_says_so_and_hides_no_error(w0, w1, closes, error):
    w0.send(1, b"")
    with pytest.raises(error or hearsay.Closed), w1.receive(PATIENCE):
        with contextlib.suppress(Unsettled):
            w1.close(0) if closes else w1.abandon()
        assert fates(w0) == [Fate.UNKNOWN]
        work(error)


def test_a_block_may_close_the_worker_once_it_has_settled(w0, w1):
    w0.send(1, b"stop")
    with w1.receive(PATIENCE) as message:
        w1.confirm(message)
        w1.close()
    assert fates(w0) == [Fate.DELIVERED]


@pytest.fixture
def no_collector():
    gc.disable()
    yield
    gc.enable()


def test_a_dropped_worker_ends_and_confirms_nothing(fleet, w0, open_worker, no_collector):
    def use(receives):
        worker = hearsay.Worker(fleet, "w1")
        worker.outcomes()
        worker.receive(PATIENCE) if receives else worker.try_receive()

    use(receives=False)
    eventually(lambda: w0.presence(1).cause is hearsay.Cause.CRASHED)
    w0.send(1, b"")
    use(receives=True)
    open_worker("w1")
    assert fates(w0) == [Fate.UNKNOWN]


@pytest.mark.parametrize("receives", [False, True])
@in_event_loop
async def test_a_dropped_async_worker_ends(fleet, w0, no_collector, receives):
    async def use():
        worker = await AsyncWorker(fleet, "w1")
        if receives:
            w0.send(1, b"")
            await worker.receive()

    await asyncio.create_task(use())
    while w0.presence(1).cause is not hearsay.Cause.CRASHED:
        await asyncio.sleep(0.005)
    assert fates(w0) == [Fate.UNKNOWN] * receives
