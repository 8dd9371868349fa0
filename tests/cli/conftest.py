"""Runs the real programs, from the folder that HEARSAY_BIN names, in a folder of the test's own."""

import contextlib
import json
import os
import shlex
import shutil
import subprocess
import time
from pathlib import Path

import pytest
import tomllib
from ports import ports_kept

BIN = Path(os.environ["HEARSAY_BIN"]).resolve()
ENVIRONMENT = {key: value for key, value in os.environ.items() if not key.startswith("HEARSAY_")}
PATIENCE = 60  # Only keeps a failing test from hanging.


def eventually(probe):
    deadline = time.monotonic() + PATIENCE
    while not (value := probe()):
        assert time.monotonic() < deadline, "the condition never held"
        time.sleep(0.05)
    return value


class Background(subprocess.Popen):
    def __init__(self, argv, stem, **options):
        self.out, self.err = stem.with_suffix(".out"), stem.with_suffix(".err")
        with self.out.open("wb") as out, self.err.open("wb") as err:
            super().__init__(argv, **{"stdout": out, "stderr": err, **options})

    def text(self):
        return self.out.read_text()

    def wait_for(self, words):
        eventually(lambda: self.poll() is not None or words in self.text() + self.err.read_text())
        assert words in self.text() + self.err.read_text()

    def finish(self):
        return self.wait(PATIENCE)


class Shell:
    def __init__(self, folder):
        self.folder = folder
        self.options = {"cwd": folder, "env": {**ENVIRONMENT, "TMPDIR": str(folder)}}
        self.started = []
        self.agents = {}
        self.ports = contextlib.ExitStack()

    def run(self, line, code=0, stdin=b"", program="hearsay"):
        """Returns all that it printed. With `code=None`, any exit code will do."""
        argv = [BIN / program, *shlex.split(line)]
        self.last = subprocess.run(
            argv, input=stdin, capture_output=True, timeout=PATIENCE, **self.options
        )
        output = (self.last.stdout + self.last.stderr).decode(errors="replace")
        assert self.last.returncode >= 0 and code in (None, self.last.returncode), output
        file = self.folder / "fleet.toml"
        if line.startswith(("init", "fleet add machine")) and code == 0 and file.exists():
            self.ports.enter_context(ports_kept(file))
        return output

    def json(self, line, code=0, stdin=b""):
        self.run(line + " --json", code, stdin)
        return json.loads(self.last.stdout or "{}")

    def until(self, line, code=0, program="hearsay"):
        def probe():
            output = self.run(line, None, program=program)
            return self.last.returncode == code and [output]

        return eventually(probe)[0]

    def start(self, line, program="hearsay", **options):
        stem = self.folder / f"process{len(self.started)}"
        argv = [BIN / program, *shlex.split(line)]
        self.started.append(Background(argv, stem, **self.options, **options))
        return self.started[-1]

    def start_agents(self, *machines):
        for machine in machines:
            self.agents[machine] = self.start(f"agent -m {machine}")

    def boot(self, options):
        self.run("init " + options)
        self.start_agents(*self.fleet()["machines"])
        self.wait_until_all_heard()
        self.wait_until_founded()

    def up(self, options):
        self.run("init " + options)
        self.agents["up"] = self.start("up")
        self.agents["up"].wait_for("Press Ctrl-C")
        return self.agents["up"]

    def wait_until_all_heard(self):
        def hears_all(machine):
            coverage = self.json(f"status -m {machine}", None).get("coverage")
            return self.last.returncode == 0 and coverage["machines_heard"] == len(self.agents)

        for machine in self.agents:
            eventually(lambda: hears_all(machine))

    def wait_until_founded(self):
        """The first entry needs every witness, and comes a few syncs after all are heard."""

        def has_record(machine):
            return self.json(f"status -m {machine}", None).get("metrics", {}).get("record_entry")

        for machine in self.agents:
            eventually(lambda: has_record(machine))

    def cause(self, worker, machine="m0"):
        return self.json(f"why {worker} -m {machine}", None).get("cause")

    def listener(self, worker, arguments=""):
        process = self.start(f"receive --as {worker} {arguments}")
        eventually(lambda: self.cause(worker) == "none")
        return process

    def fleet(self):
        return tomllib.loads((self.folder / "fleet.toml").read_text())

    def clean_up(self):
        for process in reversed(self.started):
            process.kill()
            process.wait()
            print(process.args[1:], process.err.read_text(errors="replace"), sep="\n")
        self.ports.close()
        if self.agents:
            shutil.rmtree(self.fleet()["run_dir"], ignore_errors=True)


@pytest.fixture
def shell(tmp_path):
    shell = Shell(tmp_path)
    yield shell
    shell.clean_up()
