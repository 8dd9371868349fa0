import array
import os
import selectors
from concurrent.futures import ThreadPoolExecutor

import pytest
from conftest import PATIENCE, eventually, take

import hearsay
from hearsay import Fate


def test_a_message_arrives_with_its_id_and_its_senders_knowledge(w0, w1, open_worker):
    w2 = open_worker("w2")
    third_party = w2.tick()
    w2.send(w0.id, b"")
    w0.receive(PATIENCE)
    sent = w0.send(w1.id, b"a\0b")

    message = w1.receive(PATIENCE)
    assert (message.payload, message.sender, message.send_count) == (b"a\0b", 0, 1)
    assert message.id == sent == hearsay.MessageId(0, 1, w0.incarnation, 1)
    assert {sent: "found"}[hearsay.MessageId(*sent)] == "found"
    assert message.stamp.incarnation == w0.incarnation
    assert message.news == hearsay.News(hearsay.Verdict.NEWER, count=1, exact=True)
    assert w1.knows(w2.id) >= third_party
    assert (w0.stats().sent, w1.stats().received) == (1, 1)
    assert repr(message) == "<hearsay.Message 1 from worker 0, 3 bytes>"


def test_any_buffer_can_be_sent_and_a_payload_outlives_the_next_receive(w0, w1):
    payloads = [b"", bytearray(b"two"), memoryview(b"three")[1:], array.array("i", [4])]
    payloads.append(os.urandom(w0.max_message_bytes))
    for payload in payloads:
        w0.send(w1.id, payload)
    messages = [take(w1) for _ in payloads]
    w1.close()
    assert [message.payload for message in messages] == [bytes(payload) for payload in payloads]


def test_leaving_a_with_block_flushes(fleet):
    with hearsay.Worker(fleet, "w0") as sender, hearsay.Worker(fleet, "w1") as receiver:
        sent = sender.send(receiver.id, b"x")
        take(receiver)
    assert sender.outcomes() == [hearsay.Outcome(sent, sent, Fate.DELIVERED)]
    sender.close()
    with pytest.raises(hearsay.Closed):
        sender.send(receiver.id, b"x")


def test_a_handler_that_raises_confirms_nothing_and_frees_the_name(fleet, w0, open_worker):
    with pytest.raises(ZeroDivisionError), hearsay.Worker(fleet, "w1") as receiver:
        w0.send(receiver.id, b"x")
        receiver.receive(PATIENCE)
        raise ZeroDivisionError
    with pytest.raises(hearsay.Undelivered):
        w0.flush(PATIENCE)
    assert [outcome.fate for outcome in w0.outcomes()] == [Fate.UNKNOWN]
    assert open_worker("w1").incarnation > receiver.incarnation


def test_manual_confirming(w0, open_worker):
    receiver = open_worker("w1", confirm=hearsay.Confirm.MANUAL)
    w0.send(receiver.id, b"x")
    message = receiver.receive(PATIENCE)
    assert receiver.try_receive() is None
    with pytest.raises(hearsay.TimedOut):
        w0.flush(0.25)
    receiver.confirm(message.id)
    w0.flush(PATIENCE)


def payloads_of(worker):
    payloads = []
    for message in worker:
        with message:
            payloads.append(message.payload)
    return payloads


def test_iterating_ends_when_the_queue_is_drained(w0, w1):
    for payload in (b"1", b"2"):
        w0.send(w1.id, payload)
    eventually(lambda: w1.stats().unread == 2)
    w1.stop_receiving()
    assert payloads_of(w1) == [b"1", b"2"]


def test_a_full_channel_refuses_or_waits(w0, open_worker):
    payload = bytes(100_000)
    absent = w0.find("w3")
    with pytest.raises(hearsay.NoRoom):
        while True:
            last = w0.try_send(absent, payload)
    with pytest.raises(TimeoutError):
        w0.send(absent, payload, timeout=0.01)
    with ThreadPoolExecutor() as pool:
        waiting = pool.submit(w0.send, absent, payload, PATIENCE)
        open_worker("w3")
        assert waiting.result().number == last.number + 1


def test_one_payload_goes_to_all_that_have_room(w0, w1, open_worker):
    payload, absent = os.urandom(100_000), w0.find("w3")
    while isinstance(w0.send_to_all([absent], payload)[0], hearsay.MessageId):
        pass
    sent, unknown, full = w0.send_to_all(iter([w1.id, 99, absent]), payload)
    assert (type(unknown), type(full)) == (hearsay.UnknownWorker, hearsay.NoRoom)
    assert "worker" in str(unknown) and "send buffer" in str(full)
    message = take(w1)
    assert (message.id, message.payload) == (sent, payload)
    assert isinstance(w0.send_to_all([absent], payload, timeout=0.03)[0], hearsay.TimedOut)
    with ThreadPoolExecutor() as pool:
        waiting = pool.submit(w0.send_to_all, [absent, w1.id], payload, None)
        second = take(w1)
        open_worker("w3")
        assert [id.receiver for id in waiting.result()] == [absent, w1.id]
    assert second.id.number == 2 and w1.try_receive() is None


def test_threads_share_a_worker(w0, w1):
    def send_all(thread):
        for count in range(2000):
            w0.send(w1.id, b"%d %d" % (thread, count))

    with ThreadPoolExecutor() as pool:
        senders = [pool.submit(send_all, thread) for thread in range(3)]
        received = [tuple(map(int, take(w1).payload.split())) for _ in range(6000)]
    for thread, sender in enumerate(senders):
        sender.result()
        assert [count for source, count in received if source == thread] == list(range(2000))


def test_closing_ends_another_threads_loop(w0, w1):
    with ThreadPoolExecutor() as pool:
        payloads = pool.submit(payloads_of, w1)
        w0.send(w1.id, b"x")
        w0.flush(PATIENCE)
        w1.close()
        assert payloads.result(PATIENCE) == [b"x"]


def test_a_worker_can_be_given_to_a_selector(w0, w1):
    with selectors.DefaultSelector() as selector:
        selector.register(w1, selectors.EVENT_READ)
        w0.send(w1.id, b"x")
        assert eventually(lambda: selector.select(0) and w1.try_receive()).payload == b"x"


@pytest.mark.parametrize(
    "call, error, words",
    [
        (lambda w: w.send(1, bytes(w.max_message_bytes + 1)), hearsay.TooLarge, "max_message"),
        (lambda w: w.send(99, b""), hearsay.UnknownWorker, "worker"),
        (lambda w: w.send(2**32 + 1, b""), hearsay.InvalidArgument, "4294967295"),
        (lambda w: w.send(-1, b""), hearsay.InvalidArgument, "4294967295"),
        (lambda w: w.send("w1", b""), TypeError, "find"),
        (lambda w: w.send(1, "text"), TypeError, "bytes-like"),
        (lambda w: w.receive(0), hearsay.TimedOut, "no message"),
        (lambda w: w.receive(-1), hearsay.TimedOut, "no message"),
        (lambda w: w.receive(float("nan")), hearsay.InvalidArgument, "NaN"),
        (lambda w: w.close(float("nan")), hearsay.InvalidArgument, "NaN"),
        (lambda w: w.confirm(None), TypeError, "a message or its id"),
        (lambda w: w.reject(1), TypeError, "a message or its id"),
        (lambda w: w.dismiss(w.outcomes()), TypeError, "one Outcome"),
        (lambda w: w.find("nobody"), hearsay.UnknownWorker, "nobody"),
        (lambda w: w.find("w1\0"), ValueError, "null"),
        (lambda w: w.known_by([0, "w1"], 0), TypeError, "find"),
        (lambda w: w.silent(1, "noise"), ValueError, "noise"),
        (lambda w: hearsay.Message(), TypeError, "cannot create"),
    ],
)
def test_bad_input_is_refused_and_does_no_harm(w0, call, error, words):
    with pytest.raises(error, match=words):
        call(w0)
    assert w0.send(w0.id, b"").number == 1


def test_opening_says_what_is_wrong(fleet_file):
    with pytest.raises(hearsay.BadConfig, match="absent.toml"):
        hearsay.Worker(fleet_file.with_name("absent.toml"), "w0")
    with pytest.raises(hearsay.NoAgent) as raised:
        hearsay.Worker(fleet_file, "w0", timeout=0)
    assert isinstance(raised.value, hearsay.Retryable)


def test_a_forked_child_cannot_use_its_parents_worker(parent):
    child = os.fork()
    if child == 0:
        try:
            parent.send(parent.id, b"")
        except hearsay.Forked:
            parent.abandon()
            os._exit(0)
        finally:
            os._exit(1)
    assert os.waitpid(child, 0)[1] == 0
    parent.send(parent.id, b"parent")
    assert parent.receive(PATIENCE).payload == b"parent"
