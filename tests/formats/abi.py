#!/usr/bin/python3
"""Usage: tests/formats/abi.py SONAME

A program loads any library that has the soname it was built with. So this fails if a release had
SONAME, and the public headers now give another ABI than its own: raise `hearsay_abi` in
cmake/Libraries.cmake then.

Both sets of headers are compiled here, so the verdict holds for any compiler and architecture.
libabigail compares the C++ ABI, which may not change at all. The C ABI may grow where it says so.
"""

import re
import shutil
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

HERE = Path(__file__).resolve().parent
INCLUDE = HERE.parents[1] / "include"
RELEASED = HERE / "released"
# The symbols of cmake/exports.map. A changed result would leave their names as they are.
FUNCTIONS = ["Agent::start", "Error::message", "Observer::open", "Status::metric", "Worker::open"]
TYPE = re.compile(r"^(?:struct|class|enum class|enum) (?:\[\[\w+]] )?(\w+) [^;]", re.M)
PURE_METHOD = re.compile(r"\b(virtual\s([^;(]*)\s\w+\([^;]*\)[ a-z]*)\s=\s+0;")
DEFINED_METHOD = r"__attribute__((used)) \1 { struct It; gives<It, \2>(); __builtin_trap(); }"


def current_soname() -> str:
    settings = (INCLUDE.parent / "cmake/Libraries.cmake").read_text()
    return "libhearsay.so." + re.findall(r"set\(hearsay_abi (\S+)\)", settings)[0]


def freeze(version: str) -> None:
    shutil.make_archive(
        str(RELEASED / f"{version}-{current_soname()}"), "gztar", INCLUDE, "hearsay"
    )


def c_facts(header: str) -> list[str]:
    """Every declaration, with the offsets and values that the compiler gives."""

    def say(text: str, value: str = "") -> str:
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


def build_probe(include: Path, library: Path) -> None:
    """Exports all that a program relies on. abidiff compares only methods that have a symbol, and
    takes every `Result` for the same type. So each virtual method gets a body, each result is made
    part of a symbol's name, and each type gets a function of its own."""
    copies = library.with_suffix("") / "hearsay"
    copies.mkdir(parents=True)
    code = ["template <class Method, class Result> void gives() {}"]
    for header in sorted(include.glob("hearsay/*.hpp")):
        text = header.read_text()
        (copies / header.name).write_text(PURE_METHOD.sub(DEFINED_METHOD, text))
        code.append(f"#include <hearsay/{header.name}>")
        code += [f"void takes(hearsay::{name}*) {{}}" for name in TYPE.findall(text)]
    code += [f"void calls(decltype(&hearsay::{name})) {{}}" for name in FUNCTIONS]
    flags = ["-std=c++20", "-g", "-femit-class-debug-always", "-fPIC", "-shared"]
    command = ["g++", *flags, f"-I{copies.parent}", "-xc++", "-", "-o", str(library)]
    subprocess.run(command, input="\n".join(code), text=True, check=True)


def cpp_changes(old: Path, new: Path) -> list[str]:
    with tempfile.TemporaryDirectory() as folder:
        probes = [Path(folder, "old.so"), Path(folder, "new.so")]
        with ThreadPoolExecutor() as pool:
            list(pool.map(build_probe, (old, new), probes))
        command = ["abidiff", "--fail-no-debug-info", "--no-added-syms", *map(str, probes)]
        report = subprocess.run(command, stdout=subprocess.PIPE, text=True)
    return [f"abidiff exits with {report.returncode}:", report.stdout] if report.returncode else []


def c_changes(old: Path, new: Path) -> list[str]:
    had, has = (c_facts((include / "hearsay/hearsay.h").read_text()) for include in (old, new))
    return [f"It had: {fact}" for fact in had if fact not in has]


def faults(soname: str, include: Path) -> list[str]:
    found = []
    for archive in sorted(RELEASED.glob(f"*-{soname}.tar.gz")):
        with tempfile.TemporaryDirectory() as folder:
            shutil.unpack_archive(archive, folder)
            if changes := c_changes(Path(folder), include) + cpp_changes(Path(folder), include):
                found += [*changes, f"{archive.name} has another ABI: raise hearsay_abi"]
    return found


def main() -> None:
    match sys.argv[1:]:
        case [soname] if soname == current_soname():
            sys.exit("\n".join(faults(soname, INCLUDE)) or None)
        case [soname]:
            sys.exit(f"The library is {soname}, but would be frozen as {current_soname()}")
        case _:
            sys.exit(__doc__)


if __name__ == "__main__":
    main()
