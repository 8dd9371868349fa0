"""Work that an exception cut short is not confirmed, wherever that is caught. Other work is."""

import asyncio
import contextlib
import itertools
import os
import tempfile
import threading
import types
from concurrent.futures import ThreadPoolExecutor

import pytest
from conftest import PATIENCE, fates, in_event_loop, work

from hearsay import AsyncWorker, Confirm, Fate, Worker


def payloads(worker):
    for message in worker:
        yield message.payload


def results(worker, error):
    while True:
        yield work(worker.receive(PATIENCE) and error)


def in_an_endless_loop(worker, error):
    try:
        while True:
            worker.receive(PATIENCE)
            work(error)
            return
    except KeyboardInterrupt:
        pass


def inside_the_loop(worker, error):
    for _ in worker:
        try:
            work(error)
        except KeyboardInterrupt:
            break
        return


def by_suppress(worker, error):
    with contextlib.suppress(KeyboardInterrupt):
        worker.receive(PATIENCE)
        work(error)
        return


def around_a_held_iterator(worker, error):
    jobs = itertools.islice(worker, 1)
    try:
        for _ in jobs:
            work(error)
    except KeyboardInterrupt:
        pass


def around_a_generator(worker, error):
    try:
        for _ in payloads(worker):
            work(error)
            return
    except KeyboardInterrupt:
        pass


def from_a_generator(worker, error):
    with contextlib.suppress(KeyboardInterrupt):
        next(results(worker, error))


def by_a_pool_from_a_generator(worker, error):
    with ThreadPoolExecutor(1) as pool:
        pool.submit(next, results(worker, error)).exception()


def with_a_drain_in_finally(worker, error):
    with contextlib.suppress(LookupError):
        try:
            worker.receive(PATIENCE)
            work(error and LookupError)
        finally:
            worker.stop_receiving()
            assert list(worker) == []


def with_a_drain_in_except(worker, error):
    try:
        worker.receive(PATIENCE)
        work(error)
    except KeyboardInterrupt:
        worker.try_receive()


def with_a_drain_in_the_clean_ups_own_except(worker, error):
    def clean_up():
        try:
            work(LookupError)
        except LookupError:
            worker.try_receive()

    with contextlib.suppress(KeyboardInterrupt):
        try:
            worker.receive(PATIENCE)
            work(error)
        finally:
            clean_up()


@pytest.mark.parametrize("error", [None, KeyboardInterrupt])
@pytest.mark.parametrize(
    "consume",
    [
        in_an_endless_loop,
        inside_the_loop,
        by_suppress,
        around_a_held_iterator,
        around_a_generator,
        from_a_generator,
        by_a_pool_from_a_generator,
        with_a_drain_in_finally,
        with_a_drain_in_except,
        with_a_drain_in_the_clean_ups_own_except,
    ],
)
def test_a_caught_interruption_is_no_return(w0, w1, consume, error):
    w0.send(1, b"")
    with w1:
        consume(w1, error)
    assert fates(w0) == [Fate.UNKNOWN if error else Fate.DELIVERED]


def around_a_loop_with_a_flag(worker, error):
    stop = False
    try:
        while not stop:
            worker.receive(PATIENCE)
            work(error)
            stop = True
    except KeyboardInterrupt:
        pass
    work(None)


def by_setting_the_flag(worker, error):
    stop = False
    for _ in worker:
        try:
            stop = not work(error)
        except KeyboardInterrupt:
            stop = True
        if stop:
            break


def by_suppress_and_going_on(worker, error):
    with contextlib.suppress(KeyboardInterrupt):
        worker.receive(PATIENCE)
        work(error)
    work(None)


@contextlib.contextmanager
def quietly():
    try:
        yield
    except KeyboardInterrupt:
        pass


def by_a_generators_context_manager(worker, error):
    with quietly():
        worker.receive(PATIENCE)
        work(error)
    work(None)


class Quiet(contextlib.nullcontext):
    def __exit__(self, kind, *_):
        return kind is KeyboardInterrupt

    def again(self):
        return self


def by_a_context_manager_that_a_harmless_one_gives(worker, error):
    harmless = contextlib.nullcontext
    with harmless(Quiet()).enter_result.again():
        worker.receive(PATIENCE)
        work(error)
    work(None)


def after_a_helper_has_returned_the_message(worker, error):
    (lambda: worker.receive(PATIENCE))()
    try:
        work(error)
    except KeyboardInterrupt:
        pass
    work(None)


def after_the_loop_has_been_left(worker, error):
    try:
        for _ in worker:
            break
        work(error)
    except KeyboardInterrupt:
        pass
    work(None)


def inside_a_built_in_function(worker, error):
    jobs = map(lambda _: work(error), itertools.islice(iter(worker.receive, None), 1))
    try:
        list(jobs)
    except KeyboardInterrupt:
        pass
    work(None)


def by_a_manager_that_was_chosen(worker, error):
    with contextlib.suppress(KeyboardInterrupt) if error else contextlib.nullcontext():
        worker.receive(PATIENCE)
        work(error)
    work(None)


def by_a_manager_whose_variable_has_changed(worker, error):
    guard = contextlib.suppress(KeyboardInterrupt)
    with guard:
        worker.receive(PATIENCE)
        work(error)
    guard = contextlib.nullcontext()
    work(None)


@contextlib.contextmanager
def quietly_by_a_wrapper():
    return quietly.__wrapped__()


def by_a_generator_behind_a_wrapper(worker, error):
    with quietly_by_a_wrapper():
        worker.receive(PATIENCE)
        work(error)
    work(None)


def by_a_flag_that_a_generator_tests(worker, error):
    def jobs():
        while not stop:
            yield worker.receive(PATIENCE)

    stop = False
    for _ in jobs():
        try:
            work(error)
        except KeyboardInterrupt:
            stop = True
    work(None)


def in_the_last_round_of_a_slice(worker, error):
    for _ in itertools.islice(worker, 1):
        try:
            work(error)
        except KeyboardInterrupt:
            pass
    work(None)


def after_a_slice_has_run_out(worker, error):
    for _ in itertools.islice(worker, 1):
        pass
    try:
        work(error)
    except KeyboardInterrupt:
        pass
    work(None)


def in_a_property(worker, error):
    job = type("Job", (), {"result": property(lambda _: work(error))})()
    worker.receive(PATIENCE)
    try:
        result = job.result
    except KeyboardInterrupt:
        result = None
    work(result)


def inside_a_built_in_method(worker, error):
    results, jobs = [], map(lambda _: work(error), itertools.islice(iter(worker.receive, None), 1))
    try:
        results.extend(jobs)
    except KeyboardInterrupt:
        pass
    work(None)


def inside_next(worker, error):
    jobs = map(lambda _: work(error), worker)
    try:
        next(jobs)
    except KeyboardInterrupt:
        pass
    work(None)


def in_the_next_call_of_the_helper(worker, error):
    def step():
        if jobs:
            return not work(error)
        jobs.append(worker.receive(PATIENCE))

    jobs, stop = [], False
    while not stop:
        try:
            stop = step()
        except KeyboardInterrupt:
            stop = True
    work(None)


def in_the_next_call_of_a_helper_that_receives_last(worker, error):
    def fetch():
        return worker.receive(PATIENCE)

    def step():
        work(jobs and error)
        jobs.append(fetch())

    jobs, stop = [], False
    while not stop:
        try:
            step()
        except KeyboardInterrupt:
            stop = True
    work(None)


def in_the_next_stage_after_a_helper(worker, error):
    for stage in (lambda: worker.receive(PATIENCE), lambda: work(error)):
        try:
            stage()
        except KeyboardInterrupt:
            pass
    work(None)


def in_the_next_stage(worker, error):
    for stage in (worker.receive, lambda _: work(error)):
        try:
            stage(PATIENCE)
        except KeyboardInterrupt:
            pass
    work(None)


@pytest.mark.parametrize(
    "consume",
    [
        in_the_next_call_of_the_helper,
        in_the_next_call_of_a_helper_that_receives_last,
        in_the_next_stage_after_a_helper,
        in_the_next_stage,
        by_a_manager_that_was_chosen,
        by_a_manager_whose_variable_has_changed,
        by_a_generator_behind_a_wrapper,
        by_a_flag_that_a_generator_tests,
        in_the_last_round_of_a_slice,
        after_a_slice_has_run_out,
        in_a_property,
        inside_a_built_in_method,
        inside_next,
        around_a_loop_with_a_flag,
        by_setting_the_flag,
        by_suppress_and_going_on,
        by_a_generators_context_manager,
        by_a_context_manager_that_a_harmless_one_gives,
        after_a_helper_has_returned_the_message,
        after_the_loop_has_been_left,
        inside_a_built_in_function,
    ],
)
def test_a_catch_that_leaves_no_trace_is_no_return(w0, w1, consume):
    w0.send(1, b"")
    with w1:
        consume(w1, KeyboardInterrupt)
    assert fates(w0) == [Fate.UNKNOWN]


def test_confirm_settles_what_a_catch_leaves_in_doubt(w0, w1):
    w0.send(1, b"")
    with w1:
        with contextlib.suppress(KeyboardInterrupt):
            w1.confirm(w1.receive(PATIENCE).id)
    assert fates(w0) == [Fate.DELIVERED]


def polling(worker):
    count = 0
    while count < 2:
        try:
            worker.receive(0.01)
        except TimeoutError:
            continue
        count += 1


def polling_by_a_helper(worker):
    def next_payload():
        return worker.receive(timeout=0.01).payload

    count = 0
    while count < 2:
        try:
            next_payload()
        except TimeoutError:
            continue
        count += 1
    work(None)


def polling_by_another_name(worker):
    def poll(source):
        count = 0
        while count < 2:
            try:
                source(0.01)
            except TimeoutError:
                continue
            count += 1
        work(None)

    poll(worker.receive)


def polling_by_a_lambda(worker):
    count, get = 0, lambda: worker.receive(0.01)
    while count < 2:
        try:
            get()
        except TimeoutError:
            continue
        count += 1
    work(None)


def counting_in_a_with_block(worker):
    with contextlib.nullcontext():
        for _ in zip(range(2), worker):
            pass


def asking_for_a_reply_in_an_except_block(worker):
    worker.receive(PATIENCE)
    try:
        {}["missing"]
    except KeyError:
        worker.receive(PATIENCE)


def through_a_context_manager(worker):
    @contextlib.contextmanager
    def next_message():
        try:
            yield worker.receive(PATIENCE)
        finally:
            pass

    with contextlib.suppress(LookupError), next_message():
        work(LookupError)
    with next_message():
        work(None)


def from_two_places(worker):
    try:
        worker.receive(PATIENCE)
        raise LookupError
    except LookupError:
        pass
    worker.receive(PATIENCE)


def until_a_last_message_with_errors_logged(worker):
    while True:
        if worker.receive(PATIENCE).id.number == 2:
            break
        try:
            work(LookupError)
        except LookupError:
            pass
    work(None)


def leaving_a_loop_inside_a_try(worker):
    try:
        for count, _ in enumerate(worker):
            work(None)
            if count == 1:
                break
    except KeyboardInterrupt:
        pass
    work(None)


def in_blocks_that_let_exceptions_pass(worker):
    state = types.SimpleNamespace(lock=threading.Lock())
    worker.receive(PATIENCE)
    worker.receive(PATIENCE)
    with state.lock, worker.busy(1), open(os.devnull, "w", encoding="ascii") as out:
        with contextlib.closing(out), tempfile.TemporaryDirectory():
            work(None)
    work(None)


@pytest.mark.parametrize(
    "consume",
    [
        until_a_last_message_with_errors_logged,
        leaving_a_loop_inside_a_try,
        in_blocks_that_let_exceptions_pass,
        polling,
        polling_by_another_name,
        polling_by_a_lambda,
        polling_by_a_helper,
        counting_in_a_with_block,
        asking_for_a_reply_in_an_except_block,
        through_a_context_manager,
        from_two_places,
    ],
)
def test_ordinary_exceptions_spoil_nothing(w0, w1, consume):
    w0.send_to_all([1, 1], b"")
    with w1:
        consume(w1)
    assert fates(w0) == [Fate.DELIVERED] * 2


@pytest.mark.parametrize("last_error", [None, LookupError])
def test_a_loop_that_suppresses_in_every_round_leaves_its_last_in_doubt(w0, w1, last_error):
    @contextlib.contextmanager
    def next_message():
        try:
            yield w1.receive(PATIENCE)
        finally:
            pass

    def consume():
        for error in (LookupError, last_error):
            with contextlib.suppress(LookupError), next_message():
                work(error)

    w0.send_to_all([1, 1], b"")
    with w1:
        consume()
    allowed = [Fate.UNKNOWN] if last_error else [Fate.UNKNOWN, Fate.DELIVERED]
    assert fates(w0) in [[Fate.DELIVERED, last] for last in allowed]


def test_the_outer_of_two_workers_confirms_after_the_inner_has_closed(fleet, w0):
    w0.send(1, b"")
    with Worker(fleet, "w1") as outer, Worker(fleet, "w2"):
        work(None if outer.receive(PATIENCE) else LookupError)
    assert fates(w0) == [Fate.DELIVERED]


@in_event_loop
async def test_a_task_that_polls_confirms_its_last_message(fleet, w0):
    w0.send(1, b"")
    async with AsyncWorker(fleet, "w1") as worker:
        message = None
        while message is None:
            try:
                message = await worker.receive(0.01)
            except TimeoutError:
                continue
            async with asyncio.Lock():
                await asyncio.sleep(0)
    assert fates(w0) == [Fate.DELIVERED]


@in_event_loop
async def test_a_cancelled_task_that_drains_confirms_nothing_that_it_left(fleet, w0):
    async def consume():
        try:
            await worker.receive()
            asyncio.current_task().cancel()
            await asyncio.Future()
        finally:
            worker.stop_receiving()
            assert [message async for message in worker] == []

    w0.send(1, b"")
    async with AsyncWorker(fleet, "w1") as worker:
        await asyncio.wait([asyncio.create_task(consume())])
    assert fates(w0) == [Fate.UNKNOWN]


@in_event_loop
async def test_an_earlier_cancellation_spoils_nothing(fleet, w0):
    async def consume():
        async for message in worker:
            if message.payload == b"last":
                break
            with contextlib.suppress(asyncio.CancelledError):
                asyncio.current_task().cancel()
                await asyncio.Future()
            worker.confirm(message.id)
        async for _ in no_items():
            pass

    async def no_items():
        return
        yield

    async with AsyncWorker(fleet, "w1") as worker:
        w0.send(1, b"")
        w0.send(1, b"last")
        await asyncio.create_task(consume())
    assert fates(w0) == [Fate.DELIVERED] * 2


def test_a_batch_that_ended_with_a_timeout_is_covered_by_a_later_confirm(w0, open_worker):
    def next_message():
        return worker.receive(0 if batch else PATIENCE)

    def collect():
        with contextlib.suppress(TimeoutError):
            while True:
                batch.append(next_message())

    worker, batch = open_worker("w1", confirm=Confirm.MANUAL), []
    w0.send(1, b"")
    with ThreadPoolExecutor(1) as pool:
        pool.submit(collect)
    w0.send(1, b"")
    worker.confirm(worker.receive(PATIENCE).id)
    worker.close()
    assert fates(w0) == [Fate.DELIVERED] * 2


@in_event_loop
async def test_generators_that_helper_tasks_drive_have_a_hand_each(fleet, w0):
    async def decoded():
        async for message in worker:
            yield message.payload

    async with AsyncWorker(fleet, "w1") as worker:
        first, second = decoded(), decoded()
        for jobs in (first, first, second):
            w0.send(1, b"")
            await asyncio.ensure_future(anext(jobs))
        await worker.close(0)
    assert fates(w0) == [Fate.DELIVERED, Fate.UNKNOWN, Fate.UNKNOWN]


@pytest.mark.parametrize("error", [None, LookupError])
@in_event_loop
async def test_a_callback_of_the_loop_is_over_when_a_task_closes(w0, w1, error):
    def handle():
        w1.receive(PATIENCE)
        work(error)

    w0.send(1, b"")
    with w1:
        asyncio.get_running_loop().call_soon(handle)
        await asyncio.sleep(0)
    assert fates(w0) == [Fate.UNKNOWN if error else Fate.DELIVERED]
