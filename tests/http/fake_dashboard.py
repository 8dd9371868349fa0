"""The dashboard over a fake fleet. FAKE_DASHBOARD names the program."""

import os
import subprocess


class FakeDashboard(subprocess.Popen):
    def __init__(self, *arguments):
        program = [os.environ["FAKE_DASHBOARD"], *arguments]
        super().__init__(program, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        self.url = self.stdout.readline().strip()

    def order(self, line):
        print(line, file=self.stdin, flush=True)
