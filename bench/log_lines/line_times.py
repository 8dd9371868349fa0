"""Usage: scripts/isolated python3 bench/log_lines/line_times.py BUILD FILE...

Appends each file's lines to a log through each interface, reads them back, and checks them. Prints
the seconds and CPU seconds of the whole process, each the least of three runs on fresh fleets.
Build log_lines_cpp and log_lines_c first.
"""

import filecmp
import os
import shutil
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from typing import Any

import tomllib

HERE = Path(__file__).resolve().parent
BUILD = Path(sys.argv[1]).resolve()
BIN = BUILD / "bin"
FLEET = "fleet.toml"
Command = list[str | Path]


def commands(verb: str) -> dict[str, Command]:
    return {
        "C++": [BIN / "log_lines_cpp", verb, FLEET],
        "C": [BIN / "log_lines_c", verb, FLEET],
        "Go": [BIN / "log_lines_go", verb, FLEET],
        "Python": [sys.executable, HERE / "lines.py", verb, FLEET],
        "program": [BIN / "hearsay", "log", verb, *(["--as"] if verb == "append" else []), "w0"],
    }


def timed(command: Command, source: Path, sink: Path) -> tuple[float, float]:
    with source.open("rb") as stdin, sink.open("wb") as stdout:
        start = time.monotonic()
        process = subprocess.Popen(command, stdin=stdin, stdout=stdout)
        _, process.returncode, usage = os.wait4(process.pid, 0)
    assert process.returncode == 0, command
    return time.monotonic() - start, usage.ru_utime + usage.ru_stime


def trial(name: str, file: Path) -> tuple[float, ...]:
    quiet: dict[str, Any] = {"stdout": subprocess.DEVNULL, "stderr": subprocess.DEVNULL}
    with tempfile.TemporaryDirectory() as folder:
        os.chdir(folder)
        subprocess.run([BIN / "hearsay", "init", "--machines", "3"], check=True, **quiet)
        with subprocess.Popen([BIN / "hearsay", "up"], **quiet) as fleet:
            try:
                # It ends once the fleet can save.
                subprocess.run([BIN / "hearsay", "publish", "--as", "w1", "x"], check=True, **quiet)
                out = Path("out")
                appended = timed(commands("append")[name], file, out)
                read = timed(commands("read")[name], file, out)
                assert filecmp.cmp(file, out, shallow=False), name
            finally:
                fleet.terminate()
        shutil.rmtree(tomllib.loads(Path(FLEET).read_text())["run_dir"], ignore_errors=True)
    return *appended, *read


def main() -> None:
    build_go: Command = [HERE.parents[1] / "scripts/with-go", BUILD, "go", "build", "-o"]
    subprocess.run([*build_go, BIN / "log_lines_go"], cwd=HERE / "go", check=True)
    os.environ.pop("PYTHONUNBUFFERED", None)
    os.environ["PYTHONPATH"] = str(BUILD / "python")
    for file in [Path(name).resolve() for name in sys.argv[2:]]:
        print(f"{file.name}: append, its CPU, read, its CPU")
        for name in commands("read"):
            runs = [trial(name, file) for _ in range(3)]
            print(f"  {name:8}", *(f"{min(one):7.3f}" for one in zip(*runs)), flush=True)


if __name__ == "__main__":
    main()
