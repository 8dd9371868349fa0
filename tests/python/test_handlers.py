"""With several threads, `delivered` is said only of what was handled."""

import signal
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
from conftest import PATIENCE, fates

from hearsay import Confirm, Fate


def send(sender, receiver, count):
    for _ in range(count):
        sender.send(receiver.id, b"x")


@pytest.mark.parametrize("mode", Confirm)
@pytest.mark.parametrize("slow_one_finishes", [False, True])
def test_a_thread_confirms_no_message_of_another(w0, open_worker, mode, slow_one_finishes):
    worker = open_worker("w1", confirm=mode)
    send(w0, worker, 2)

    def finish(message):
        worker.try_receive() if mode is Confirm.AUTOMATIC else worker.confirm(message.id)

    with ThreadPoolExecutor(1) as slow:
        first = slow.submit(worker.receive, PATIENCE).result()
        finish(worker.receive(PATIENCE))
        if slow_one_finishes:
            slow.submit(finish, first).result()
        worker.close(0)
    assert fates(w0) == [Fate.DELIVERED if slow_one_finishes else Fate.UNKNOWN] * 2


def test_a_batch_is_confirmed_by_its_last_message_from_any_thread(w0, open_worker):
    worker = open_worker("w1", confirm=Confirm.MANUAL)
    send(w0, worker, 4)
    ids = [worker.receive(PATIENCE).id for _ in range(4)]
    with ThreadPoolExecutor(1) as committer:
        committer.submit(worker.confirm, ids[2]).result()
    worker.close()
    assert fates(w0) == [Fate.DELIVERED] * 3 + [Fate.UNKNOWN]


def test_single_messages_are_confirmed_in_any_order(w0, open_worker):
    worker = open_worker("w1", confirm=Confirm.INDIVIDUAL)
    send(w0, worker, 4)
    ids = [worker.receive(PATIENCE).id for _ in range(4)]
    for index in (3, 1, 0):
        worker.confirm(ids[index])
    worker.close()
    assert fates(w0) == [Fate.DELIVERED] * 2 + [Fate.UNKNOWN] * 2


@pytest.mark.filterwarnings("ignore::pytest.PytestUnhandledThreadExceptionWarning")
def test_a_thread_that_has_ended_handled_its_message_unless_it_raised(w0, w1):
    send(w0, w1, 2)
    for divisor in (1, 0):
        thread = threading.Thread(target=lambda: w1.receive(PATIENCE).sender / divisor)
        thread.start()
        thread.join()
    w1.close()
    assert fates(w0) == [Fate.DELIVERED, Fate.UNKNOWN]


def test_a_signal_handler_that_closes_does_not_confirm_what_it_interrupted(w0, w1):
    send(w0, w1, 1)
    w1.receive(PATIENCE)
    previous = signal.signal(signal.SIGUSR1, lambda *_: w1.close())
    signal.raise_signal(signal.SIGUSR1)
    signal.signal(signal.SIGUSR1, previous)
    assert fates(w0) == [Fate.UNKNOWN]


def test_a_failure_is_told_again_until_its_reader_lives_on(w0, w1, open_worker):
    send(w0, w1, 1)
    w1.receive(PATIENCE)
    w1.abandon()
    assert fates(w0) == [Fate.UNKNOWN]
    w0.abandon()
    heir = open_worker("w0")
    assert fates(heir) == [Fate.UNKNOWN]
    heir.close()
    assert open_worker("w0").outcomes() == []
