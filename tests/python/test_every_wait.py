"""Every call that waits, in every style, against each thing that can end or hold up a wait."""

import asyncio
import contextlib
import os
import signal
import subprocess
import sys
import threading
import time

import pytest
from conftest import PATIENCE, eventually, fates, in_event_loop

import hearsay

LARGE = bytes(50_000)
REQUEST = hearsay.MessageId(2, 0, 1, 1, hearsay.Track.URGENT)
DUE = (0, 1e-9, 1e-6, 1e-4, 0.003)


async def first_of(states):
    async for state in states:
        return state


def waits_of(worker):
    """With its agent stopped, each lasts until its timeout, and then raises what is listed."""
    version = worker.publish(b"unsaved")
    with contextlib.suppress(hearsay.Error):
        while worker.try_send(1, LARGE):
            pass
    with contextlib.suppress(hearsay.NoRoom):
        while True:
            worker.try_reply(REQUEST, LARGE)
    first = first_of if isinstance(worker, hearsay.AsyncWorker) else list
    timed = {
        "send": lambda timeout: worker.send(1, LARGE, timeout),
        "request": lambda timeout: worker.request(2, b"", timeout),
        "reply": lambda timeout: worker.reply(REQUEST, LARGE, timeout),
        "receive": worker.receive,
        "flush": worker.flush,
        "wait_for_copies": lambda timeout: worker.wait_for_copies(version, timeout),
        "resume": worker.resume,
        "fetch": lambda timeout: worker.fetch(1, timeout),
        "snapshot": lambda timeout: first(worker.snapshot(timeout)),
    }
    waits = [(name, call, hearsay.TimedOut) for name, call in timed.items()]
    return [*waits, ("leave_group", worker.leave_group, hearsay.NoAgent)]


@contextlib.contextmanager
def agents(file):
    with hearsay.Agent(file, "m0"), hearsay.Agent(file, "m1"):
        yield


@contextlib.contextmanager
def signalled(handler, after=0.05):
    previous = signal.signal(signal.SIGALRM, handler)
    signal.setitimer(signal.ITIMER_REAL, after)
    try:
        yield
    finally:
        signal.setitimer(signal.ITIMER_REAL, 0)
        signal.signal(signal.SIGALRM, previous)


def pause(*_):
    until = time.monotonic() + 0.1
    while (left := until - time.monotonic()) > 0:
        signal.sigtimedwait([], left)  # gevent leaves it as it is.


def check_blocking_waits(file):
    with agents(file):
        worker = hearsay.Worker(file, "w0", group="g", timeout=PATIENCE)
    watch = worker.watch()
    waits = [*waits_of(worker), ("watch", watch.next, hearsay.TimedOut)]
    for name, call, late in waits:
        print(name)
        for timeout in DUE[:1] if late is hearsay.NoAgent else DUE:
            pytest.raises(late, call, timeout)
        with pytest.raises(KeyboardInterrupt), signalled(signal.default_int_handler):
            call(None)
        for timeout in (0.1, 0.25):  # One ends during the pause, and one outlasts it.
            began = time.monotonic()
            with pytest.raises(late), signalled(pause):
                call(timeout)
            assert time.monotonic() - began >= timeout

    def until_closed(name, call):
        with contextlib.suppress(hearsay.Closed):
            return call(None)
        ended.add(name)

    ended = set()
    for name, call, _ in waits:
        threading.Thread(target=until_closed, args=(name, call), daemon=True).start()
    time.sleep(0.2)  # Only so that most are waiting by then.
    assert not ended
    pytest.raises(hearsay.TimedOut, worker.close, 0)
    watch.close()
    eventually(lambda: len(ended) == len(waits))


def test_with_threads(fleet_file):
    check_blocking_waits(fleet_file)


def run_under_gevent(check, file):
    program = f"""
from gevent import monkey
monkey.patch_all()
import sys
sys.path += {sys.path!r}
import test_every_wait
test_every_wait.{check.__name__}({str(file)!r})
"""
    command = [sys.executable, "-c", program]
    subprocess.run(command, check=True, timeout=3 * PATIENCE)


def test_with_greenlets(fleet_file):
    run_under_gevent(check_blocking_waits, fleet_file)


def check_ctrl_c_as_a_slice_ends(file):
    with agents(file):
        worker = hearsay.Worker(file, "w0", timeout=PATIENCE)
    send = waits_of(worker)[0][1]
    for microseconds in range(10_000, 12_000, 20):
        with pytest.raises(KeyboardInterrupt):
            with signalled(signal.default_int_handler, microseconds / 1e6):
                send(None)
        pytest.raises(hearsay.TimedOut, send, 0.002)


def test_ctrl_c_leaves_no_timeout_of_gevents_to_strike_the_next_wait(fleet_file):
    run_under_gevent(check_ctrl_c_as_a_slice_ends, fleet_file)


@in_event_loop
async def test_with_tasks(fleet_file):
    with agents(fleet_file):
        worker = await hearsay.AsyncWorker(fleet_file, "w0", group="g", timeout=PATIENCE)
    waits = waits_of(worker)
    for name, call, late in waits:
        print(name)
        for timeout in DUE[:1] if late is hearsay.NoAgent else DUE:
            with pytest.raises(late):
                await call(timeout)
        task = asyncio.ensure_future(call(None))
        asyncio.get_running_loop().call_later(0.05, task.cancel)
        with pytest.raises(asyncio.CancelledError):
            await task
        for timeout in (0.1, 0.25):
            began = time.monotonic()
            with pytest.raises(late), signalled(pause):
                await call(timeout)
            assert time.monotonic() - began >= timeout

    tasks = [asyncio.ensure_future(call(None)) for _, call, _ in waits]
    await asyncio.sleep(0.2)
    with pytest.raises(hearsay.TimedOut):
        await worker.close(0)
    errors = await asyncio.gather(*tasks, return_exceptions=True)
    assert list(map(type, errors)) == [hearsay.Closed] * len(waits)


@in_event_loop
async def test_a_watch_in_a_task_outlasts_a_cancellation_and_ends_at_its_close(fleet_file):
    with agents(fleet_file):
        worker = await hearsay.AsyncWorker(fleet_file, "w0", timeout=PATIENCE)
    watch = worker.watch()
    with pytest.raises(TimeoutError), signalled(pause):
        await asyncio.wait_for(first_of(watch), 0.25)
    task = asyncio.ensure_future(first_of(watch))
    await asyncio.sleep(0.1)
    assert not task.done()
    watch.close()
    assert await asyncio.wait_for(task, PATIENCE) is None
    worker.abandon()


def check_freshest_exact(fleet_file):
    def waited(timeout, handler, ending):
        while True:
            began = time.monotonic()
            with pytest.raises((ending, hearsay.NoAgent)) as raised, signalled(handler):
                observer.freshest_exact(1, timeout)
            # So it says if a busy host holds the agent up for a second, which shows nothing.
            if not str(raised.value).endswith("is not running"):
                assert raised.type is ending
                return time.monotonic() - began

    # Without its other witness, the agent runs but asks nobody.
    with hearsay.Agent(fleet_file, "m0") as agent, hearsay.Observer(
        fleet_file, timeout=PATIENCE
    ) as observer:
        for timeout in (*DUE, 0.1, 0.25):
            assert waited(timeout, pause, hearsay.NoAgent) >= timeout
        assert waited(PATIENCE, signal.default_int_handler, KeyboardInterrupt) < PATIENCE

        # Only another thread, or greenlet, can end this one early.
        threading.Timer(0.1, agent.stop).start()
        with pytest.raises(hearsay.NoAgent, match="is not running"):
            observer.freshest_exact(1, PATIENCE)


def test_freshest_exact_ends_at_its_deadline_or_at_ctrl_c(fleet_file):
    check_freshest_exact(fleet_file)


def test_freshest_exact_lets_other_greenlets_run(fleet_file):
    run_under_gevent(check_freshest_exact, fleet_file)


def check_abandoned_questions(file):
    gevent = sys.modules["gevent"]
    with hearsay.Agent(file, "m0"), hearsay.Observer(file, timeout=PATIENCE) as observer:
        began = time.monotonic()
        for _ in range(gevent.get_hub().threadpool.maxsize):
            with gevent.Timeout(0.02, False), contextlib.suppress(hearsay.NoAgent):
                observer.freshest_exact(1, PATIENCE)
        pytest.raises(hearsay.NoAgent, observer.freshest_exact, 1, 0.1)
        assert time.monotonic() - began < PATIENCE


def test_questions_that_greenlets_gave_up_hold_up_no_others(fleet_file):
    run_under_gevent(check_abandoned_questions, fleet_file)


@pytest.mark.parametrize("kind, name", [(hearsay.Worker, "w0"), (hearsay.Observer, "m0")])
def test_ctrl_c_ends_an_open_that_waits_for_an_edit_to_be_judged(fleet_file, kind, name):
    def is_prompt():  # A busy host may hold up any one try.
        agent.send_signal(signal.SIGCONT)
        hearsay.Observer(fleet_file, "m0", timeout=PATIENCE).close()
        agent.send_signal(signal.SIGSTOP)
        os.waitpid(agent.pid, os.WUNTRACED)
        with fleet_file.open("a") as file:
            file.write("# An edit.\n")
        began = time.monotonic()
        with pytest.raises(KeyboardInterrupt), signalled(signal.default_int_handler):
            kind(fleet_file, name, timeout=PATIENCE)
            time.sleep(PATIENCE)
        return time.monotonic() - began < 1

    command = [os.environ["HEARSAY_PROGRAM"], "agent", "-f", fleet_file, "-m", "m0"]
    with subprocess.Popen(command) as agent:
        try:
            eventually(is_prompt)
        finally:
            agent.kill()


def test_ctrl_c_leaves_any_message_of_a_drain_unconfirmed_and_not_only_the_first(w0, w1):
    for payload in (b"first", b"cut short", b"last"):
        w0.send(1, payload)
    eventually(lambda: w1.stats().unread == 3)
    w1.stop_receiving()
    for message in w1:
        with contextlib.suppress(KeyboardInterrupt), message:
            if message.payload == b"cut short":
                with signalled(signal.default_int_handler):
                    time.sleep(PATIENCE)
    assert fates(w0) == [hearsay.Fate.DELIVERED, hearsay.Fate.UNKNOWN, hearsay.Fate.DELIVERED]
