#!/usr/bin/python3
"""Usage: tests/formats/released.py [--freeze VERSION]

Programs that were built on a release keep running, so shared memory and the C ABI only grow. This
fails if a line of released/VERSION.txt no longer holds. Unlike a golden file, those are never
written again. With --freeze it writes that file, which is a step of each release.
"""

import re
import subprocess
import sys
import tempfile
from pathlib import Path

HERE = Path(__file__).resolve().parent
ROOT = HERE.parents[1]
RELEASED = HERE / "released"
FIRST_RELEASE = (0, 5, 0)


def memory_facts(golden):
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


def c_facts(header):
    """Every declaration, with the offsets and values that the compiler gives."""

    def say(text, value=""):
        text = " ".join(text.split())
        return f'printf("{text} %lld\\n", (long long)({value}));' if value else f'puts("{text}");'

    text = re.sub(r"/\*.*?\*/|#ifdef __cplusplus.*?#endif", "", header, flags=re.S)
    code = [say(f"{name} is", name) for name in re.findall(r"#define (\w+) +\S", text)]
    definition = re.compile(r"(?:typedef )?(struct|enum) (?:\w+ )?\{(.*?)\} ?(\w*);", re.S)
    for kind, body, name in definition.findall(text):
        if kind == "enum":
            code += [say(f"{value} is", value) for value in re.findall(r"HEARSAY_\w+", body)]
            continue
        fields = body.split(";")[:-1]
        if fields[0].split() != ["size_t", "size"]:  # Otherwise the caller says how much it has.
            code.append(say(f"sizeof {name} is", f"sizeof({name})"))
        for field in fields:
            member = re.search(r"(\w+)(\[\w+\]|\)\(.*\))?$", field)[1]
            if member != "reserved":
                code.append(say(f"{name}: {field} at", f"offsetof({name}, {member})"))
    code += map(say, re.sub(r"#.*", "", definition.sub("", text)).split(";")[:-1])
    with tempfile.TemporaryDirectory() as folder:
        source = f"{header}\n#include <stdio.h>\nint main(void) {{ {' '.join(code)} }}"
        program = f"{folder}/facts"
        subprocess.run(["cc", "-xc", "-", "-o", program], input=source, text=True, check=True)
        return subprocess.check_output(program, text=True).splitlines()


def read_sources():
    return (
        (HERE / "golden/shared-memory.txt").read_text(),
        (ROOT / "include/hearsay/hearsay.h").read_text(),
    )


def facts(golden, header):
    return [*memory_facts(golden), *c_facts(header)]


def faults(changelog, released, current):
    for version in re.findall(r"^## (\d+\.\d+\.\d+)\b(?! \(not released\))", changelog, re.M):
        if tuple(map(int, version.split("."))) >= FIRST_RELEASE and version not in released:
            yield f"{version} is released: run tests/formats/released.py --freeze {version}"
    for version, promised in released.items():
        yield from (f"{version} had: {fact}" for fact in promised if fact not in current)


def main():
    current = facts(*read_sources())
    match sys.argv[1:]:
        case ["--freeze", version]:
            RELEASED.mkdir(exist_ok=True)
            with open(RELEASED / f"{version}.txt", "x") as file:
                print(*current, sep="\n", file=file)
        case []:
            released = {path.stem: path.read_text().splitlines() for path in RELEASED.glob("*.txt")}
            found = faults((ROOT / "CHANGELOG.md").read_text(), released, set(current))
            sys.exit("\n".join(found) or None)
        case _:
            sys.exit(__doc__)


if __name__ == "__main__":
    main()
