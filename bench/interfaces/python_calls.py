"""The Python package, blocking and with asyncio."""

import asyncio
import itertools
import random
import statistics
import time
from collections.abc import Awaitable, Callable

from stopwatch import STATE_BYTES, STREAMS, WARM_UP_TRIPS, Scene, Stopwatch, Times, WrongAnswer

import hearsay

PATIENCE = 60


def time_queries(watch: Stopwatch, scene: Scene, queries: hearsay.Worker) -> None:
    ghost, reader, stamp = scene.ghost, scene.reader, (scene.incarnation, scene.event)
    anyone = itertools.cycle(random.Random(scene.seed).sample(range(scene.workers), scene.workers))
    last_name = f"w{scene.workers - 1}"

    def freshest() -> bool:
        answer = queries.freshest(q := next(anyone))
        return answer.subject == q and (q != ghost or answer.readers[0].worker == reader)

    def nothing_changes() -> bool:
        with queries.watch() as changes:
            return changes.try_next() is None

    watch.time("knows(q)", lambda: queries.knows(q := next(anyone)).event or q != scene.echo)
    watch.time("knows(p, q)", lambda: queries.knows(next(anyone), ghost).stamp <= stamp)
    watch.time("freshest", freshest)
    watch.time("freshest_all", lambda: queries.freshest_all()[ghost].readers[0].worker == reader)
    watch.time("silent", lambda: [one.worker for one in queries.silent(1).workers] == [ghost])
    watch.time("silent, listing all", lambda: len(queries.silent(0).workers) == scene.workers)
    watch.time("presence", lambda: queries.presence(ghost).cause == "crashed")
    watch.time("known_by", lambda: queries.known_by([reader], ghost).least == stamp)
    watch.time("members", lambda: len(queries.members()) == scene.workers)
    watch.time("find", lambda: queries.find(last_name) == scene.workers - 1)
    watch.time("coverage", lambda: queries.coverage().machines == scene.machines)
    watch.time("status", lambda: len(queries.status().machines) == scene.machines)
    watch.time("health", lambda: not queries.health().backlogs)
    watch.time("watch", nothing_changes)


def time_state(watch: Stopwatch, scene: Scene, worker: hearsay.Worker) -> None:
    state = scene.payload(STATE_BYTES)

    def hold() -> bool:
        worker.hold(scene.echo, worker.knows(scene.echo))
        return True

    def publish_and_wait() -> bool:
        worker.wait_for_copies(worker.publish(state), PATIENCE)
        return True

    def snapshot() -> bool:
        return sum(one.bytes == state for one in worker.snapshot(PATIENCE)) == scene.workers - 1

    watch.time("hold", hold)
    watch.time("publish", lambda: worker.publish(state).event)
    watch.time("publish and wait for copies", publish_and_wait)
    watch.time("fetch", lambda: worker.fetch(scene.echo, PATIENCE).bytes == state)
    watch.time("snapshot", snapshot)


def time_messages(watch: Stopwatch, scene: Scene, worker: hearsay.Worker) -> None:
    def flush() -> bool:
        worker.flush(PATIENCE)
        return True

    def receive() -> bool:
        with worker.receive(PATIENCE) as message:
            return message.payload == payload

    def send_copies() -> bool:
        sent = worker.send_to_all([scene.sink] * 3, payload, PATIENCE)
        return not any(isinstance(one, hearsay.Error) for one in sent)

    payload = b""
    watch.run("warm-up", WARM_UP_TRIPS, lambda: worker.send(scene.echo, payload) and receive())
    for size, _ in STREAMS:
        payload = scene.payload(size)
        watch.time(f"round trip {size}", lambda: worker.send(scene.echo, payload) and receive())
    for size, count in STREAMS:
        payload = scene.payload(size)
        sending = watch.run("send", count, lambda: worker.send(scene.sink, payload))
        watch.times[f"send {size}"] = (sending + watch.run("flush", 1, flush)) / count
        sending = watch.run("send_to_all", count // 3, send_copies) + watch.run("flush", 1, flush)
        watch.times[f"send_to_all {size}"] = sending / (count // 3)
        worker.send(scene.source, f"{count + 1} {size}".encode())
        watch.run("request", 1, receive)
        watch.times[f"receive {size}"] = watch.run("receive", count, receive) / count
    watch.time("send and flush", lambda: worker.send(scene.sink, b"") and flush())


def time_python(scene: Scene) -> Times:
    def open_and_close() -> bool:
        with hearsay.Worker(scene.fleet, "w0") as worker:
            return worker.id == 0

    watch = Stopwatch()
    watch.time("open and close", open_and_close)
    with hearsay.Worker(scene.fleet, "w0") as worker:
        time_messages(watch, scene, worker)
        watch.time("empty try_receive", lambda: worker.try_receive() is None)
        watch.time("outcomes", lambda: not (new := worker.outcomes()) or new[0].fate == "delivered")
        watch.time("stats", lambda: worker.stats().unread == 0)
        time_queries(watch, scene, worker)
        time_state(watch, scene, worker)
        watch.time("tick", lambda: worker.tick().event > 1)
    return watch.times


async def time_each(feature: str, count: int, call: Callable[[], Awaitable[object]]) -> float:
    began = time.perf_counter()
    for _ in range(count):
        if not await call():
            raise WrongAnswer(feature)
    return (time.perf_counter() - began) / count


async def time_async_messages(scene: Scene, worker: hearsay.AsyncWorker) -> Times:
    async def flush() -> bool:
        await worker.flush(PATIENCE)
        return True

    async def receive() -> bool:
        with await worker.receive(PATIENCE) as message:
            return message.payload == payload

    async def round_trip() -> object:
        return await worker.send(scene.echo, payload) and await receive()

    async def send_and_flush() -> object:
        return await worker.send(scene.sink, b"") and await flush()

    async def publish_and_wait() -> bool:
        await worker.wait_for_copies(worker.publish(payload), PATIENCE)
        return True

    async def fetch() -> bool:
        return (await worker.fetch(scene.echo, PATIENCE)).bytes == payload

    async def median(feature: str, call: Callable[[], Awaitable[object]]) -> None:
        times[feature] = statistics.median([await time_each(feature, 10, call) for _ in range(15)])

    times: Times = {}
    payload = b""
    await time_each("warm-up", WARM_UP_TRIPS, round_trip)
    for size, _ in STREAMS:
        payload = scene.payload(size)
        await median(f"round trip {size}", round_trip)
    for size, count in STREAMS:
        payload = scene.payload(size)
        sending = await time_each("send", count, lambda: worker.send(scene.sink, payload))
        times[f"send {size}"] = sending + await time_each("flush", 1, flush) / count
        await worker.send(scene.source, f"{count + 1} {size}".encode())
        await time_each("request", 1, receive)
        times[f"receive {size}"] = await time_each("receive", count, receive)
    await median("send and flush", send_and_flush)
    payload = scene.payload(STATE_BYTES)
    await median("publish and wait for copies", publish_and_wait)
    await median("fetch", fetch)
    return times


def time_asyncio(scene: Scene) -> Times:
    async def run() -> Times:
        async with hearsay.AsyncWorker(scene.fleet, "w0") as worker:
            return await time_async_messages(scene, worker)

    return asyncio.run(run())
