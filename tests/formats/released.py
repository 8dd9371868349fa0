#!/usr/bin/python3
"""Usage: tests/formats/released.py [--freeze VERSION]

Workers that were built on a release run beside later agents, so shared memory only grows. This
fails if a line of released/VERSION.txt no longer holds. Unlike a golden file, those are never
written again. With --freeze it writes that file, and the headers that abi.py compares, which is a
step of each release.
"""

import re
import sys
from pathlib import Path

import abi

HERE = Path(__file__).resolve().parent
ROOT = HERE.parents[1]
GOLDEN = HERE / "golden/shared-memory.txt"
RELEASED = abi.RELEASED
FIRST_RELEASE = (0, 5, 0)


def facts(golden):
    """Each line under its heading. A value's place in a list counts; a field has its offset."""
    heading, place = "", 0
    for line in filter(None, golden.splitlines()[1:]):
        if not line.startswith(" "):
            heading, place = line.partition(":")[0], 0
            yield line
        elif field := re.fullmatch(r" +(\d+) +(\d+)  ([a-z_]\w*)", line):
            offset, size, name = field.groups()
            grows = (heading, name) == ("StatusBoard", "metrics")
            yield f"{heading}.{name} at {offset}" + ("" if grows else f", {size} bytes")
        else:
            yield f"{heading} [{place}]: {line.strip()}"
            place += 1


def faults(changelog, released, current):
    for version in re.findall(r"^## (\d+\.\d+\.\d+)\b(?! \(not released\))", changelog, re.M):
        if tuple(map(int, version.split("."))) >= FIRST_RELEASE and version not in released:
            yield f"{version} is released: run tests/formats/released.py --freeze {version}"
    for version, promised in released.items():
        yield from (f"{version} had: {fact}" for fact in promised if fact not in current)


def main():
    current = list(facts(GOLDEN.read_text()))
    match sys.argv[1:]:
        case ["--freeze", version]:
            RELEASED.mkdir(exist_ok=True)
            with open(RELEASED / f"{version}.txt", "x") as file:
                print(*current, sep="\n", file=file)
            abi.freeze(version)
        case []:
            released = {path.stem: path.read_text().splitlines() for path in RELEASED.glob("*.txt")}
            found = faults((ROOT / "CHANGELOG.md").read_text(), released, set(current))
            sys.exit("\n".join(found) or None)
        case _:
            sys.exit(__doc__)


if __name__ == "__main__":
    main()
