"""The program, with a new process for each call, and the HTTP servers."""

import contextlib
import http.client
import json
import re
import subprocess
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

import tomllib
from stopwatch import STATE_BYTES, STREAMS, Scene, Stopwatch, Times, WrongAnswer


class Program:
    def __init__(self, path: Path, scene: Scene) -> None:
        self.path = path
        self.scene = scene
        self.watch = Stopwatch()

    def command(self, words: str) -> list[str]:
        return [str(self.path), *words.split(), "--fleet", self.scene.fleet]

    def time(self, feature: str, words: str, is_right: Callable[[list[Any]], object]) -> None:
        """Reading the answer is not timed, so each is judged afterwards."""
        printed = []

        def call() -> bool:
            ended = subprocess.run(self.command(f"{words} --json"), input=b"", capture_output=True)
            printed.append(ended.stdout)
            return ended.returncode <= 1

        self.watch.time(feature, call, batches=5)
        if not all(is_right([json.loads(line) for line in text.splitlines()]) for text in printed):
            raise WrongAnswer(feature)

    def time_queries(self) -> None:
        scene = self.scene
        ghost, reader = f"w{scene.ghost}", f"w{scene.reader}"
        stamp = {"incarnation": str(scene.incarnation), "event": scene.event}

        def listed(out: list[Any]) -> set[str]:
            return {presence["worker"] for presence in out[0]["workers"]} - {"w0"}

        self.time("knows(q)", f"knows {ghost}", lambda out: out[0]["stamp"] == stamp)
        self.time("knows(p, q)", f"knows {reader} {ghost}", lambda out: out[0]["stamp"] == stamp)
        self.time(
            "known_by", f"knows {ghost} --group {reader}", lambda out: out[0]["least"] == stamp
        )
        self.time(
            "freshest", f"freshest {ghost}", lambda out: out[0]["readers"][0]["worker"] == reader
        )
        self.time(
            "freshest_all",
            "freshest",
            lambda out: out[scene.ghost]["readers"][0]["worker"] == reader,
        )
        self.time("silent", "silent", lambda out: listed(out) == {ghost})
        self.time(
            "silent, listing all",
            "silent --for 0s",
            lambda out: len(listed(out)) == scene.workers - 1,
        )
        self.time("presence", f"why {ghost}", lambda out: "crashed" in json.dumps(out))
        self.time("status", "status", lambda out: out[0]["coverage"]["machines"] == scene.machines)
        self.time("health", "health", lambda out: out[0]["backlogs"] == [])
        state = scene.payload(STATE_BYTES).hex()
        self.time("fetch", f"fetch w{scene.echo}", lambda out: state in out[0].values())
        self.time(
            "snapshot",
            "snapshot",
            lambda out: sum(state in one.values() for one in out) >= scene.workers - 2,
        )
        self.time("watch", f"watch {ghost} --timeout 0s", lambda out: out == [])
        self.time(
            "send and flush",
            f"send --as w0 --to w{scene.sink} --whole",
            lambda out: out[0]["delivered"] == 1,
        )

    def time_send(self, size: int, count: int) -> None:
        lines = (self.scene.payload(size) + b"\n") * count
        command = self.command(f"send --as w0 --to w{self.scene.sink} --json")
        began = time.perf_counter()
        report = subprocess.run(command, input=lines, stdout=subprocess.PIPE, check=True).stdout
        self.watch.times[f"send {size}"] = (time.perf_counter() - began) / count
        if json.loads(report)["delivered"] != count:
            raise WrongAnswer("send")

    def time_receive(self, feature: str, option: str, size: int, count: int) -> None:
        request = [*self.command(f"send --as w0 --to w{self.scene.source}"), f"{count} {size}"]
        subprocess.run(request, stdout=subprocess.DEVNULL, check=True)
        output = Path(self.scene.fleet).with_name("received")
        with output.open("wb") as file:
            command = self.command(f"receive --as w0 --count {count} --timeout 60s {option}")
            began = time.perf_counter()
            subprocess.run(command, stdout=file, check=True)
            self.watch.times[f"{feature} {size}"] = (time.perf_counter() - began) / count
        payload = self.scene.payload(size)
        lines = output.read_bytes().splitlines()
        end = b'"payload":"%s"}' % payload if option else b": " + payload
        if len(lines) != count or not all(line.endswith(end) for line in lines):
            raise WrongAnswer(feature)


def time_program(path: Path, scene: Scene) -> Times:
    program = Program(path, scene)
    program.time_queries()
    for size, count in STREAMS:
        program.time_send(size, count)
        program.time_receive("receive", "", size, count)
        program.time_receive("receive as JSON", "--json", size, count)
    return program.watch.times


def time_gets(
    watch: Stopwatch, address: str, pages: dict[str, tuple[str, Callable[[bytes], object]]]
) -> None:
    """On one connection, for as long as the server keeps it."""
    with contextlib.closing(http.client.HTTPConnection(address)) as connection:
        for feature, (path, is_right) in pages.items():
            bodies = []

            def get() -> bool:
                connection.request("GET", path)
                response = connection.getresponse()
                bodies.append(response.read())
                return response.status == 200

            watch.time(feature, get)
            if not all(map(is_right, bodies)):
                raise WrongAnswer(feature)


def time_http(path: Path, scene: Scene) -> Times:
    def silent(body: bytes) -> set[int]:
        return {presence["id"] for presence in json.loads(body)["silent"]} - {0}

    def last_reader(body: bytes) -> object:
        return json.loads(body)["freshest"]["readers"][0]["id"]

    side = min(64, scene.workers)
    pages: dict[str, tuple[str, Callable[[bytes], object]]] = {
        "freshest": (
            f"/api/worker?name=w{scene.ghost}",
            lambda body: last_reader(body) == scene.reader,
        ),
        "silent": ("/api/fleet", lambda body: silent(body) == {scene.ghost}),
        "members": ("/api/members", lambda body: len(json.loads(body)["workers"]) == scene.workers),
        "matrix": ("/api/matrix", lambda body: len(json.loads(body)["behind_ms"]) == side),
    }
    watch = Stopwatch()
    command = [str(path), "dashboard", "--fleet", scene.fleet, "--listen", "127.0.0.1:0"]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as dashboard:
        try:
            assert dashboard.stdout is not None
            time_gets(watch, re.findall(r"127\.0\.0\.1:\d+", dashboard.stdout.readline())[0], pages)
        finally:
            dashboard.terminate()
    metrics = tomllib.loads(Path(scene.fleet).read_text())["machines"]["m0"]["metrics"]
    time_gets(
        watch,
        metrics,
        {
            "status": ("/metrics", lambda body: b"\nhearsay_ready 1" in body),
            "coverage": ("/ready", lambda body: body),
        },
    )
    return watch.times
