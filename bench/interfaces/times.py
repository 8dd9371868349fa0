"""Times every feature through every interface, in fleets of several sizes on this host.

Every answer is checked. The tables are Markdown, with the median of the repeats in each cell.
"""

import argparse
import contextlib
import json
import math
import random
import secrets
import signal
import statistics
import subprocess
import sys
import tempfile
from collections import defaultdict
from collections.abc import Callable, Iterator
from pathlib import Path

from outside_calls import time_http, time_program
from python_calls import time_asyncio, time_python
from stopwatch import STREAMS, Scene, Times, WrongAnswer

Command = list[str | Path]
# Each repeat's seconds, by feature, interface and number of workers.
Results = dict[str, dict[str, dict[int, list[float]]]]


@contextlib.contextmanager
def running_scene(programs: Path, workers: int, seed: int) -> Iterator[Scene]:
    # Far fewer agents than a real fleet has, so that they leave this host's cores to the calls.
    machines = max(2, math.ceil(workers / 125))
    with contextlib.ExitStack() as stack:
        folder = Path(stack.enter_context(tempfile.TemporaryDirectory(dir="/dev/shm")))
        fleet = folder / "fleet.toml"
        letters = random.Random(seed).choices(range(ord("a"), ord("z") + 1), k=STREAMS[-1][0])
        (folder / "payload").write_bytes(bytes(letters))
        options = f"--machines {machines} --workers {workers} --metrics --agent-memory 2GiB".split()
        init: Command = [programs / "hearsay", "init", "-f", fleet, "--run-dir", folder / "run"]
        subprocess.run([*init, *options], stdout=subprocess.DEVNULL, check=True)
        agents = stack.enter_context(
            subprocess.Popen(
                [programs / "hearsay", "up", "-q", "-f", fleet], stdout=subprocess.DEVNULL
            )
        )
        stack.callback(agents.terminate)
        command: Command = [programs / "interface_probe", "scene", fleet]
        with subprocess.Popen(
            [*command, str(seed)], stdin=subprocess.PIPE, stdout=subprocess.PIPE
        ) as cast:
            assert cast.stdout is not None
            if line := cast.stdout.readline():
                yield Scene(**json.loads(line))
                cast.communicate()
        if cast.returncode != 0:
            raise subprocess.CalledProcessError(cast.returncode, command)


def await_quiet(programs: Path, scene: Scene) -> None:
    """The last interface has just closed w0, which was a holder. That must not be timed."""
    command: Command = [programs / "hearsay", "freshest", "--fleet", scene.fleet]
    subprocess.run(command, stdout=subprocess.DEVNULL, check=True)


def interfaces_in(programs: Path) -> dict[str, Callable[[Scene], Times]]:
    def native(language: str, scene: Scene) -> Times:
        arguments = [language, json.dumps(scene._asdict()), json.dumps(STREAMS)]
        return dict(json.loads(subprocess.check_output([programs / "interface_probe", *arguments])))

    return {
        "C++": lambda scene: native("c++", scene),
        "C": lambda scene: native("c", scene),
        "Python": time_python,
        "asyncio": time_asyncio,
        "Program": lambda scene: time_program(programs / "hearsay", scene),
        "HTTP": lambda scene: time_http(programs / "hearsay", scene),
    }


def show(seconds: list[float]) -> str:
    microseconds = float(f"{statistics.median(seconds) * 1e6:.2g}")
    return f"{microseconds:,g}" if microseconds < 1000 else f"{microseconds:,.0f}"


def print_table(results: Results, features: list[str], interfaces: list[str]) -> None:
    columns = [name for name in interfaces if any(name in results[feature] for feature in features)]
    if not columns:
        return
    rows = [["", *columns], ["---"] * (len(columns) + 1)]
    for feature in features:
        cells = (results[feature].get(name, {}).values() for name in columns)
        rows.append([feature, *(" / ".join(map(show, cell)) for cell in cells)])
    print("".join(f"| {' | '.join(row)} |\n" for row in rows))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("build", type=Path, help="the build folder")
    parser.add_argument("--workers", type=int, nargs="+", default=[12, 600, 3000])
    parser.add_argument("--interfaces", nargs="+", choices=list(interfaces_in(Path())))
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument(
        "--seed", type=int, default=secrets.randbits(32), help="by default a new one"
    )
    options = parser.parse_args()
    if min(options.workers) < 8 or options.repeats < 1 or options.seed < 0:
        parser.error("it takes at least 8 workers, 1 repeat and a seed of 0")

    programs = options.build / "bin"
    interfaces = interfaces_in(programs)
    chosen = options.interfaces or list(interfaces)
    results: Results = defaultdict(lambda: defaultdict(lambda: defaultdict(list)))
    print(
        f"Microseconds at {' / '.join(map(str, options.workers))} workers; seed {options.seed}.\n"
    )
    for workers in options.workers:
        with running_scene(programs, workers, options.seed) as scene:
            for name in chosen * options.repeats:
                print(f"{workers} workers: {name}", file=sys.stderr)
                await_quiet(programs, scene)
                for feature, seconds in interfaces[name](scene).items():
                    results[feature][name][workers].append(seconds)

    sized = [feature for feature in results if feature[-1].isdigit()]
    print_table(results, sorted(sized, key=lambda feature: feature.rsplit(" ", 1)[0]), chosen)
    print_table(results, [feature for feature in results if feature not in sized], chosen)


if __name__ == "__main__":
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # So that the fleet is cleaned up.
    try:
        main()
    except WrongAnswer as error:
        sys.exit(f"times.py: a wrong answer: {error}")
    except (OSError, subprocess.CalledProcessError) as error:
        sys.exit(f"times.py: {error}")
