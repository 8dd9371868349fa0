"""What only a whole program shows: how it exits, and how it runs under gevent."""

import pytest
from conftest import eventually, fates, run, run_and_send

from hearsay import Cause, Fate

LAST_ACTS = {
    "finalizer": """
        class Owner:
            def __del__(self, worker=worker):
                worker.close()
        owner = Owner()""",
    "atexit": """
        atexit.register(worker.close)""",
    "late thread": """
        main = threading.main_thread()
        threading.Thread(target=lambda: (main.join(), worker.close())).start()""",
}


@pytest.mark.parametrize("last_act", LAST_ACTS)
def test_closing_works_while_the_interpreter_exits(fleet, w0, last_act):
    start = """
        import atexit, threading, hearsay
        worker = hearsay.Worker(FLEET, "w1")
        worker.confirm(worker.receive())"""
    run_and_send(fleet, start + LAST_ACTS[last_act], w0, b"x")
    assert fates(w0) == [Fate.DELIVERED]
    eventually(lambda: w0.presence(1).cause is Cause.CLOSED)


def test_a_daemon_thread_may_be_sending_at_exit(fleet):
    # Development mode stops the interpreter if memory is freed without the GIL.
    program = """
        import contextlib, threading, time, hearsay
        worker = hearsay.Worker(FLEET, "w0")
        def flood():
            while True:
                worker.send(3, bytearray(1 << 20))
        threading.Thread(target=flood, daemon=True).start()
        with contextlib.suppress(hearsay.NoRoom):
            while True:
                worker.try_send(3, bytes(1 << 20))
        class Lingerer:
            def __del__(self, sleep=time.sleep):
                sleep(0.3)  # The sender's wait ends meanwhile.
        time.lingerer = Lingerer()"""
    run(fleet, program)


def test_every_wait_lets_other_greenlets_run(fleet_file):
    # Each wait here ends only by what another greenlet does.
    program = """
        from gevent import monkey; monkey.patch_all()
        import gevent, hearsay
        drain = lambda worker: len([worker.confirm(message) for message in worker])
        agents = gevent.spawn_later(0.01, lambda: [hearsay.Agent(FLEET, m) for m in ("m0", "m1")])
        a, b = (hearsay.Worker(FLEET, name, timeout=None) for name in ("w0", "w1"))
        reader = gevent.spawn(lambda: drain(b))
        a.send(1, b"")
        a.flush()
        late = gevent.spawn_later(0.01, hearsay.Worker, FLEET, "w3")
        for _ in range(20):
            a.send(3, bytes(1 << 20))
        gevent.spawn(lambda: drain(late.get()))
        a.send(1, b"")
        a.close(None)
        b.close()
        gevent.spawn_later(0.01, agents.get()[0].stop)
        agents.get()[0].wait()
        print(reader.get(), {outcome.fate.name for outcome in a.outcomes()})"""
    assert run(fleet_file, program) == "2 {'DELIVERED'}\n"
