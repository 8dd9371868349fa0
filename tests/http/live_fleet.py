"""Real agents, workers and a dashboard on this host. HEARSAY and CHATTER name the programs."""

import contextlib
import os
import subprocess
from subprocess import DEVNULL, PIPE

from ports import ports_kept


class LiveFleet:
    def __init__(self, folder, machines, workers, *settings):
        self.file = folder / "fleet.toml"
        self.processes = []
        paths = ["--run-dir", folder / "run"]
        size = ["--machines", machines, "--workers", workers]
        assert self.hearsay("init", "--metrics", *size, *paths, *settings).wait() == 0
        self.ports = contextlib.ExitStack()
        self.ports.enter_context(ports_kept(self.file))
        self.agents = [self.start_agent(f"m{number}") for number in range(machines)]

    def __enter__(self):
        return self

    def __exit__(self, *error):
        for process in self.processes:
            process.kill()
        for process in self.processes:
            process.wait()
        self.ports.close()

    def start(self, *command, **options):
        self.processes.append(subprocess.Popen([str(word) for word in command], **options))
        return self.processes[-1]

    def hearsay(self, command, *arguments, stdout=DEVNULL):
        program = os.environ["HEARSAY"]
        return self.start(program, command, "-f", self.file, *arguments, stdout=stdout, text=True)

    def start_agent(self, machine):
        return self.hearsay("agent", "--machine", machine)

    def start_workers(self, numbers, round_ms=20):
        names = [f"w{number}" for number in numbers]
        return self.start(os.environ["CHATTER"], self.file, round_ms, *names, stdin=PIPE)

    def start_dashboard(self):
        """The process and its URL. The agent of m0 must be up."""
        process = self.hearsay("dashboard", "-m", "m0", "--listen", "127.0.0.1:0", stdout=PIPE)
        return process, process.stdout.readline().split()[2]
