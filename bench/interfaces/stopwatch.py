"""What the Python half shares: the scene, and how a call is timed. See scene.hpp and probe.hpp."""

import statistics
import time
from collections.abc import Callable
from pathlib import Path
from typing import NamedTuple

# A payload's size, and how many of them make a stream.
STREAMS = [(8, 300_000), (300, 300_000), (40_000, 10_000), (900_000, 500)]
STATE_BYTES = 1000

WARM_UP_TRIPS = 2000

# Seconds, by feature.
Times = dict[str, float]


class Scene(NamedTuple):
    fleet: str
    seed: int
    workers: int
    machines: int
    echo: int
    sink: int
    source: int
    ghost: int
    reader: int
    incarnation: int
    event: int

    def payload(self, size: int) -> bytes:
        return Path(self.fleet).with_name("payload").read_bytes()[:size]


class WrongAnswer(Exception):
    pass


class Stopwatch:
    """Each call returns whether its answer was right."""

    def __init__(self) -> None:
        self.times: Times = {}

    @staticmethod
    def run(feature: str, count: int, call: Callable[[], object]) -> float:
        began = time.perf_counter()
        for _ in range(count):
            if not call():
                raise WrongAnswer(feature)
        return time.perf_counter() - began

    def time(self, feature: str, call: Callable[[], object], batches: int = 15) -> None:
        count = 1
        while self.run(feature, count, call) < 0.002:
            count *= 2
        seconds = statistics.median(self.run(feature, count, call) for _ in range(batches))
        self.times[feature] = seconds / count
