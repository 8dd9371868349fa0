"""Usage: consumer.py FLEET KIND ENDING CLOSER

Takes one message as w1, and prints "done" if it has handled it. test_endings.py runs each choice.
"""

import sys

FLEET, KIND, ENDING, CLOSER = sys.argv[1:]
if KIND == "greenlet":
    from gevent import monkey

    monkey.patch_all(thread=False)

import asyncio  # noqa: E402
import atexit  # noqa: E402
import contextlib  # noqa: E402
import signal  # noqa: E402
import threading  # noqa: E402
import time  # noqa: E402
from concurrent.futures import ThreadPoolExecutor  # noqa: E402

import hearsay  # noqa: E402

# A signal's handler may end the worker while the work is still under way.
EXPECTED = [hearsay.Unsettled] if ENDING.startswith("signal") else []
gives_up = threading.Event()


def close():
    with contextlib.suppress(*EXPECTED):
        worker.close(0)


async def close_in_task():
    with contextlib.suppress(*EXPECTED):
        await worker.close(0)


def on_signal(number, frame):
    signal.signal(number, signal.SIG_DFL)
    if ENDING == "signal closes":
        if KIND == "task":
            return asyncio.ensure_future(close_in_task())
        close()
    if KIND == "pool":  # Its threads are joined at exit.
        gives_up.set()
    sys.exit()


def work():
    print("began", flush=True)
    if ENDING == "raise":
        raise RuntimeError("the job was not done")
    if ENDING == "cancel":
        if KIND == "greenlet":
            sys.modules["gevent"].getcurrent().kill()
        signal.raise_signal(signal.SIGINT) if KIND == "main" else sys.exit()
    if ENDING.startswith("signal"):
        signal.pthread_kill(threading.main_thread().ident, signal.SIGTERM)
        while not gives_up.is_set():
            time.sleep(0.01)
        raise RuntimeError("the job was not done")
    print("done", flush=True)


def consume():
    try:
        for message in worker:
            with message:
                work()
                break
    finally:
        if CLOSER == "own finally":
            close()


def run_handler():
    if KIND == "main":
        consume()
    elif KIND == "pool":
        with ThreadPoolExecutor(1) as pool:
            job = pool.submit(consume)
            while not job.done():
                time.sleep(0.005)
    elif KIND == "greenlet":
        sys.modules["gevent"].spawn(consume).join()
    else:
        thread = threading.Thread(target=consume, daemon=True)
        thread.start()
        while thread.is_alive():
            thread.join(0.005)


def take_over():
    threading.main_thread().join()
    with contextlib.suppress(hearsay.Closed, *EXPECTED):
        worker.try_receive()
    close()


def in_threads():
    global worker
    worker = hearsay.Worker(FLEET, "w1", timeout=60)
    print("open", flush=True)
    if CLOSER == "atexit":
        atexit.register(close)
    if CLOSER == "another":
        threading.Thread(target=take_over).start()
    with worker if CLOSER.startswith("with") else contextlib.nullcontext():
        try:
            run_handler()
        except BaseException:
            if CLOSER != "with, caught":
                raise
        finally:
            if CLOSER == "finally":
                close()


async def work_in_task():
    if ENDING == "cancel":
        print("began", flush=True)
        asyncio.current_task().cancel()
        await asyncio.Future()
    if ENDING == "signal closes":
        print("began", flush=True)
        signal.raise_signal(signal.SIGTERM)
        while True:
            await asyncio.sleep(0.005)
            worker.tick()  # Until it is closed.
    work()


async def consume_in_task():
    try:
        async for message in worker:
            with message:
                return await work_in_task()
    except BaseException:
        if CLOSER != "with, caught":
            raise
    finally:
        if CLOSER == "own finally":
            await close_in_task()


async def take_over_in_task():
    with contextlib.suppress(hearsay.Closed, *EXPECTED):
        worker.try_receive()
    await close_in_task()


async def in_tasks():
    global worker
    worker = await hearsay.AsyncWorker(FLEET, "w1", timeout=60)
    print("open", flush=True)
    if CLOSER == "atexit":
        atexit.register(lambda: asyncio.run(close_in_task()))
    async with worker if CLOSER.startswith("with") else contextlib.nullcontext():
        try:
            await asyncio.wait([asyncio.create_task(consume_in_task())])
        finally:
            if CLOSER == "finally":
                await close_in_task()
            if CLOSER == "another":
                await asyncio.create_task(take_over_in_task())


signal.signal(signal.SIGINT, signal.default_int_handler)
signal.signal(signal.SIGTERM, on_signal)
asyncio.run(in_tasks()) if KIND == "task" else in_threads()
