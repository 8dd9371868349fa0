import asyncio
import math
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from conftest import PATIENCE, eventually, in_event_loop, take

import hearsay
from hearsay import AsyncWorker, Fate, Track


def test_an_urgent_message_comes_first_with_its_tag_and_its_wait(w0, w1):
    slow = w0.send(w1.id, b"slow")
    fast = w0.send(w1.id, b"fast", tag=2**64 - 1, urgent=True)
    eventually(lambda: w1.stats().unread == 2)
    time.sleep(0.1)
    message = take(w1)
    assert (message.id, message.tag, message.is_request) == (fast, 2**64 - 1, False)
    assert fast.track is Track.URGENT and message.waited > 0.08
    assert take(w1).tag == 0
    w0.flush(PATIENCE)
    assert w0.outcomes() == [(slow, slow, Fate.DELIVERED), (fast, fast, Fate.DELIVERED)]


def test_a_request_may_have_an_infinite_timeout(w0, w1):
    with ThreadPoolExecutor() as pool:
        reply = pool.submit(w0.request, w1.id, b"ping", math.inf)
        eventually(lambda: reply.done() or w1.stats().unread)
        if not reply.done():
            with w1.receive(PATIENCE) as request:
                w1.reply(request, b"pong")
        assert reply.result(PATIENCE).payload == b"pong"


def test_a_thread_answers_requests_while_another_has_a_message_in_hand(w0, w1):
    def serve():
        for request in w1.messages(Track.URGENT):
            if request.payload == b"bad":
                return w1.reject(request)
            with request:
                w1.reply(request, request.payload.upper())

    w0.send(w1.id, b"slow")
    with w1.receive(PATIENCE, track=Track.ORDINARY), ThreadPoolExecutor() as pool:
        serving = pool.submit(serve)
        assert w0.request(w1.id, b"ping", PATIENCE).payload == b"PING"
        with pytest.raises(hearsay.Unanswered):
            w0.request(w1.id, b"bad", PATIENCE)
        serving.result()


@pytest.mark.parametrize("for_successor", [False, True])
def test_a_drain_of_one_track_leaves_the_other_open(w0, w1, for_successor):
    w1.stop_receiving(for_successor=for_successor, track=Track.ORDINARY)
    assert list(w1.messages(Track.ORDINARY)) == []
    request = w0.try_request(w1.id, b"")
    assert take(w1).id == request


def test_a_request_that_nobody_reads_in_time_is_never_received(w0, w1):
    with pytest.raises((hearsay.TimedOut, hearsay.Undelivered)):
        w0.request(w1.id, b"old", 0.05)
    request = w0.try_request(w1.id, b"new", tag=3)
    assert w0.try_take_reply(request) is None
    assert take(w1).id == request
    w1.try_reply(request, b"")
    assert w0.wait_for_reply(request).payload == b""


@pytest.mark.parametrize("tag", [-1, 2**64, "7"])
def test_an_impossible_tag_is_refused(w0, tag):
    with pytest.raises((hearsay.InvalidArgument, OverflowError, TypeError)):
        w0.send(w0.id, b"", tag=tag)
    assert w0.stats().sent == 0


@in_event_loop
async def test_many_tasks_each_get_their_own_reply_and_a_cancelled_one_harms_none(fleet):
    async def serve(worker):
        async for request in worker:
            with request:
                if request.payload != b"ignore":
                    await worker.reply(request, request.payload)

    async with AsyncWorker(fleet, "w0") as client, AsyncWorker(fleet, "w1") as server:
        serving = asyncio.create_task(serve(server))
        ignored = asyncio.create_task(client.request(server.id, b"ignore"))
        payloads = [b"%d" % count * 100 for count in range(3000)]
        replies = asyncio.gather(*(client.request(server.id, each) for each in payloads))
        await asyncio.sleep(0.01)
        ignored.cancel()
        assert [reply.payload for reply in await replies] == payloads
        server.stop_receiving()
        await serving
