"""Only a handler's own orderly progress answers for the messages and failures that it has."""

import asyncio
import contextlib
import gc
import signal
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
from conftest import PATIENCE, eventually, fates, in_event_loop, run, slow_to_start

import hearsay
from hearsay import AsyncWorker, Confirm, Fate


@contextlib.contextmanager
def on_signal(handler):
    previous = signal.signal(signal.SIGUSR1, handler)
    try:
        yield
    finally:
        signal.signal(signal.SIGUSR1, previous)


@pytest.mark.parametrize("mode", [Confirm.AUTOMATIC, Confirm.MANUAL])
@pytest.mark.parametrize("divisor, fate", [(1, Fate.DELIVERED), (0, Fate.UNKNOWN)])
def test_a_pools_next_job_does_not_answer_for_one_that_raised(w0, open_worker, mode, divisor, fate):
    def last_job():
        worker.confirm(worker.receive(PATIENCE).id)

    worker = open_worker("w1", confirm=mode)
    w0.send_to_all([1, 1], b"")
    with ThreadPoolExecutor(1) as pool:
        pool.submit(lambda: worker.receive(PATIENCE).sender / divisor)
        pool.submit(last_job).result()
    worker.close()
    assert fates(w0) == [fate] * 2


def test_a_program_that_catches_an_error_and_carries_on_has_dealt_with_it(w0, w1):
    def handle_one():
        for message in w1:
            return 1 / len(message.payload)

    for payload in (b"", b"x"):
        w0.send(1, payload)
        with contextlib.suppress(ZeroDivisionError):
            handle_one()
    w1.close()
    assert fates(w0) == [Fate.DELIVERED] * 2


@pytest.mark.parametrize("drains", [False, True])
def test_ctrl_c_that_leaves_a_loop_is_noticed_though_it_is_caught_at_once(w0, w1, drains):
    w0.send(1, b"")
    with w1:
        try:
            for _ in w1:
                raise KeyboardInterrupt
        except KeyboardInterrupt:
            if drains:
                w1.stop_receiving()
                assert list(w1) == []
    assert fates(w0) == [Fate.UNKNOWN]


def test_a_loop_through_a_generator_may_be_left_early(w0, w1):
    w0.send(1, b"")
    with w1:
        for _ in (message.payload for message in w1):
            break
    assert fates(w0) == [Fate.DELIVERED]


def test_a_with_block_inside_an_except_block_is_orderly(w0, w1):
    w0.send(1, b"")
    try:
        raise LookupError
    except LookupError:
        with w1:
            w1.receive(PATIENCE)
    assert fates(w0) == [Fate.DELIVERED]


def test_a_thread_runs_on_after_an_interrupted_join(fleet, w0):
    w0.send(1, b"")
    program = """
        import signal, threading, time, hearsay
        signal.signal(signal.SIGINT, signal.default_int_handler)
        def consume():
            worker.receive()
            while not joins:
                time.sleep(0.01)
            time.sleep(0.05)
            signal.pthread_kill(main, signal.SIGINT)
            time.sleep(600)
        main, joins = threading.get_ident(), False
        with hearsay.Worker(FLEET, "w1") as worker:
            thread = threading.Thread(target=consume, daemon=True)
            thread.start()
            try:
                joins = True
                thread.join()
            except KeyboardInterrupt:
                pass"""
    run(fleet, program)
    assert fates(w0) == [Fate.UNKNOWN]


class Stopper:
    def __init__(self, act):
        self.act = act

    def __call__(self, number, frame):
        self.act()

    def forgetful(self, number, frame):
        del number, frame
        self.act()

    def rebinding(self, number, frame):
        while frame is not None:
            frame = frame.f_back
        self.act()


@pytest.mark.parametrize(
    "kind, call",
    [
        *[(kind, "close") for kind in ("__call__", "forgetful", "rebinding")],
        *[(kind, "try_receive") for kind in ("__call__", "forgetful")],
    ],
)
def test_no_kind_of_signal_handler_confirms_what_it_interrupted(w0, w1, kind, call):
    w0.send(1, b"")
    w1.receive(PATIENCE)
    stopper = Stopper(lambda: (signal.signal(signal.SIGUSR1, signal.SIG_IGN), getattr(w1, call)()))
    with on_signal(stopper if kind == "__call__" else getattr(stopper, kind)):
        signal.raise_signal(signal.SIGUSR1)
    w1.abandon()
    assert fates(w0) == [Fate.UNKNOWN]


def test_work_that_goes_on_after_a_signal_handlers_receive_is_confirmed(w0, w1):
    w0.send_to_all([1, 1], b"")
    w1.receive(PATIENCE)
    with on_signal(lambda *_: w1.receive(PATIENCE)):
        signal.raise_signal(signal.SIGUSR1)
    w1.close()
    assert fates(w0) == [Fate.DELIVERED] * 2


@pytest.mark.parametrize("patch", ["monkey.patch_all(thread=False)", "pass"])
@slow_to_start
def test_greenlets_of_one_thread_have_a_hand_each(fleet, w0, patch):
    w0.send_to_all([1, 1], b"")
    program = f"""
        from gevent import monkey; {patch}
        import gevent, gevent.event, hearsay
        worker, taken = hearsay.Worker(FLEET, "w1"), gevent.event.Event()
        slow = gevent.spawn(lambda: (worker.receive(), taken.set(), gevent.sleep(600)))
        taken.wait()
        worker.receive()
        worker.close(0)"""
    run(fleet, program)
    assert fates(w0) == [Fate.UNKNOWN] * 2


@in_event_loop
async def test_tasks_that_share_a_plain_worker_have_a_hand_each(w0, w1):
    async def slow():
        w1.receive(PATIENCE)
        await asyncio.Future()

    w0.send_to_all([1, 1], b"")
    task = asyncio.create_task(slow())
    await asyncio.sleep(0)
    w1.receive(PATIENCE)
    w1.close(0)
    task.cancel()
    assert fates(w0) == [Fate.UNKNOWN] * 2


@in_event_loop
async def test_a_step_that_runs_in_a_task_of_its_own_is_its_callers(fleet, w0):
    async def other():
        worker.try_receive()

    w0.send(1, b"")
    worker = await AsyncWorker(fleet, "w1")
    await asyncio.ensure_future(anext(aiter(worker)))
    await asyncio.create_task(other())
    worker.abandon()
    assert fates(w0) == [Fate.UNKNOWN]


@in_event_loop
async def test_a_task_that_catches_its_cancellation_has_not_returned(fleet, w0):
    async def consume():
        with contextlib.suppress(asyncio.CancelledError):
            await worker.receive()
            asyncio.current_task().cancel()
            await asyncio.Future()

    w0.send(1, b"")
    async with AsyncWorker(fleet, "w1") as worker:
        await asyncio.create_task(consume())
    assert fates(w0) == [Fate.UNKNOWN]


def test_a_batch_with_many_gaps_is_confirmed_message_by_message(w0, open_worker):
    worker, batch = open_worker("w1", confirm=Confirm.MANUAL), []
    for _ in range(10):
        for _ in range(500):
            w0.send(1, b"", expires=0)
            w0.send(1, b"")
        batch += [worker.receive(PATIENCE).id for _ in range(500)]
    for id in batch:
        worker.confirm(id)
        worker.confirm(batch[0])
    worker.close()
    told = []
    eventually(lambda: told.extend(w0.outcomes()) or (told and told[-1].last >= batch[-1]))
    assert [one.first for one in told if one.fate is Fate.DELIVERED] == batch
    with pytest.raises(hearsay.Closed):
        worker.confirm(batch[0])


def test_confirming_what_was_never_received_is_refused(w0, open_worker):
    worker = open_worker("w1", confirm=Confirm.MANUAL)
    w0.send(1, b"")
    id = worker.receive(PATIENCE).id
    for wrong in ({"number": 2}, {"number": 0}, {"sender": 2}, {"receiver": 3}):
        with pytest.raises(hearsay.InvalidArgument):
            worker.confirm(id._replace(**wrong))
    worker.close()
    assert fates(w0) == [Fate.UNKNOWN]


FAILED = """
    import asyncio, atexit, contextlib, gc, signal, sys, hearsay
    from concurrent.futures import ThreadPoolExecutor as Pool
    worker = hearsay.Worker(FLEET, "w0")
    worker.send(3, b"", expires=0)
    with contextlib.suppress(hearsay.Undelivered):
        worker.flush()
    def resend(fails):
        assert worker.outcomes()
        if fails:
            raise SystemExit
    async def in_task(call, *arguments):
        call(*arguments)
    async def two_tasks(first, second):
        await asyncio.create_task(in_task(*first))
        await asyncio.create_task(in_task(*second))
"""
UNANSWERED = {
    "another task asks": "asyncio.run(two_tasks([resend, False], [worker.outcomes]))",
    "another task closes": "asyncio.run(two_tasks([resend, False], [worker.close]))",
    "another greenlet asks": "import gevent; gevent.spawn(resend, False).get(); worker.outcomes()",
    "finally": "with contextlib.closing(worker): resend(True)",
    "atexit": "atexit.register(worker.close); resend(True)",
    "signal": "resend(False); signal.signal(1, lambda *_: worker.close()); signal.raise_signal(1)",
    "asks in finally": "try: resend(True)\n    finally: worker.outcomes()",
    "closes and asks": "try: resend(True)\n    finally: worker.close(); worker.outcomes()",
    "a later job asks after closing": "pool = Pool(1); pool.submit(resend, True).exception(); "
    "worker.close(); pool.submit(worker.outcomes).result()",
    "raises after closing, and opens again": "worker.close()\n"
    "    with contextlib.suppress(SystemExit): resend(True)\n"
    "    hearsay.Worker(FLEET, 'w0').close()",
    "is collected, and opens again": "def job(own): own.close(); own.outcomes(); sys.exit()\n"
    "    with contextlib.suppress(SystemExit): job(globals().pop('worker'))\n"
    "    gc.collect(); hearsay.Worker(FLEET, 'w0').close()",
    "raises after closing": "worker.close(); resend(True)",
    "raises after closing in with": "with worker: worker.close(); resend(True)",
}
ANSWERED = {
    "asks again": "resend(False); worker.outcomes()",
    "closes": "with contextlib.closing(worker): resend(False)",
    "returns to atexit": "atexit.register(worker.close); resend(False)",
    "task asks again": "asyncio.run(in_task(lambda: (resend(False), worker.outcomes())))",
    "asks after closing": "worker.close(); resend(False); del worker",
    "acts after closing, and opens again": "worker.close(); resend(False); "
    "hearsay.Worker(FLEET, 'w0').close(); assert worker.outcomes() == []",
    "returns to sys.exit": "def main(own): own.close(); assert own.outcomes()\n"
    "    raise SystemExit(main(globals().pop('worker')))",
    "exits after closing": "worker.close(); resend(False)",
}


@pytest.mark.parametrize("ending", [*UNANSWERED, *ANSWERED])
def test_word_of_a_failure_stays_until_its_reader_has_lived_on(fleet, open_worker, ending):
    run(fleet, FAILED + "    " + {**UNANSWERED, **ANSWERED}[ending])
    told = [outcome.fate for outcome in open_worker("w0").outcomes()]
    assert told == ([Fate.NOT_DELIVERED] if ending in UNANSWERED else [])


@in_event_loop
async def test_failures_that_many_tasks_never_answer_for_are_told_as_lost(fleet):
    async def fail_one():
        await worker.send(3, b"", expires=0)
        with contextlib.suppress(hearsay.Undelivered):
            await worker.flush()
        assert worker.outcomes()

    async with AsyncWorker(fleet, "w0") as worker:
        assert worker.earlier_outcomes_lost
    async with AsyncWorker(fleet, "w0") as worker:
        assert not worker.earlier_outcomes_lost
        for _ in range(1100):
            await asyncio.create_task(fail_one())
    async with AsyncWorker(fleet, "w0") as worker:
        assert worker.earlier_outcomes_lost and len(worker.outcomes()) == 512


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


def test_a_thread_that_threading_did_not_start_answers_for_no_other(fleet, w0):
    w0.send(1, b"")
    program = """
        import _thread, os, sys, time, hearsay
        worker = hearsay.Worker(FLEET, "w1")
        for handle in (lambda: (worker.receive(), sys.exit()), lambda: worker.try_receive()):
            ran, threads = [], len(os.listdir("/proc/self/task"))
            _thread.start_new_thread(lambda: (ran.append(True), handle()), ())
            while not ran or len(os.listdir("/proc/self/task")) > threads:
                time.sleep(0.005)
        worker.close(0)"""
    run(fleet, program)
    assert fates(w0) == [Fate.UNKNOWN]


def test_the_very_next_receive_confirms_for_a_handler_that_has_returned(w0, w1):
    w0.send_to_all([1, 1], b"")
    eventually(lambda: w1.stats().unread == 2)
    thread = threading.Thread(target=w1.receive)
    thread.start()
    thread.join()
    w1.receive()
    w1.abandon()
    assert fates(w0) == [Fate.DELIVERED, Fate.UNKNOWN]


def test_outcomes_that_are_read_whenever_a_flush_fails_are_answered_for(w0, open_worker):
    assert w0.earlier_outcomes_lost
    for _ in range(3):
        last = w0.send(3, b"", expires=0)
        try:
            w0.flush(PATIENCE)
        except hearsay.Undelivered:
            assert len(w0.outcomes()) == 1
    w0.abandon()
    heir = open_worker("w0")
    assert [outcome.last for outcome in heir.outcomes()] == [last]
    assert not heir.earlier_outcomes_lost
