"""A descriptor outlives its handle, since gevent aborts if one is closed while it is waited on."""

import os

import pytest
from conftest import run

import hearsay

WAITS = {
    "receive": ("worker.receive()", "worker.abandon()"),
    "send": ("while True: worker.send(3, bytes(1 << 20))", "worker.abandon()"),
    "send_to_all": (
        "while True: worker.send_to_all([3], bytes(1 << 20), None)",
        "worker.abandon()",
    ),
    "flush": ("worker.send(3, b''); worker.flush()", "worker.abandon()"),
    "close": ("worker.send(3, b''); worker.close(None)", "worker.abandon()"),
    "own select": ("while True: select.select([worker], [], [], 0.1)", "worker.abandon()"),
    "watch": ("while True: watch.next()", "watch.close()"),
    "own select of a watch": (
        "while True: watch.try_next() or select.select([watch], [], [], 0.1)",
        "watch.close()",
    ),
}


@pytest.mark.parametrize("wait, end", WAITS.values(), ids=WAITS)
def test_a_handle_may_end_while_another_greenlet_waits_on_it(fleet, wait, end):
    program = f"""
        from gevent import monkey; monkey.patch_all()
        import gevent, select, hearsay
        worker = hearsay.Worker(FLEET, "w0", timeout=60)
        watch = worker.watch()
        def wait():
            try:
                {wait}
            except hearsay.Closed:
                print("closed")
        def end():
            {end}
        # The hub is not to poll between the two.
        gevent.setswitchinterval(60)
        gevent.joinall([gevent.spawn(wait), gevent.spawn(end)], raise_error=True)"""
    assert run(fleet, program) == "closed\n"


def test_a_descriptor_stays_the_same_and_goes_with_its_owner(fleet):
    worker = hearsay.Worker(fleet, "w0")
    watch = worker.watch()
    descriptors = [worker.fileno(), watch.fileno()]
    assert [worker.fileno(hearsay.Interest.ROOM), watch.fileno()] == descriptors
    assert not any(map(os.get_inheritable, descriptors))
    program = """
        import os, hearsay
        counts = set()
        for _ in range(3):
            with hearsay.Worker(FLEET, "w1", timeout=60) as worker, worker.watch() as watch:
                worker.fileno(), watch.fileno()
            counts.add(len(os.listdir("/proc/self/fd")))
        print(len(counts))"""
    assert run(fleet, program) == "1\n"
