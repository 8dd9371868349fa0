"""A command whose output was not written says so, however that output is buffered."""

import os
import pty
import resource
import shlex
import signal
import subprocess

import pytest
from conftest import BIN, PATIENCE, eventually


def run_into(shell, output, line, buffering, **options):
    argv = [BIN / "hearsay", *shlex.split(line)]
    if buffering is not None:
        argv = ["stdbuf", f"-o{buffering}", *argv]
    # stdbuf preloads a library of its own, which AddressSanitizer would refuse.
    sanitizer = os.environ.get("ASAN_OPTIONS", "") + ":verify_asan_link_order=0"
    environment = {**shell.options["env"], "ASAN_OPTIONS": sanitizer}
    return subprocess.run(
        argv,
        stdout=output,
        stderr=subprocess.PIPE,
        text=True,
        timeout=PATIENCE,
        cwd=shell.folder,
        env=environment,
        **options,
    )


@pytest.mark.parametrize("buffering", [None, "L", "0"])
def test_a_full_disk_fails_every_command(shell, buffering):
    shell.boot("--machines 1")
    shell.run("publish --as w0", stdin=b"state\n")
    shell.until("snapshot")
    lines = ["fetch w0", "fetch w0 --json", "snapshot", "snapshot --json", "status"]
    lines += ["publish --as w1 state", "fleet check", "status --json", "--help", "--version"]
    with open("/dev/full", "wb") as full:
        for line in lines:
            result = run_into(shell, full, line, buffering)
            assert result.returncode == 7 and "cannot write" in result.stderr, line


@pytest.mark.parametrize("line", ["snapshot", "snapshot --json"])
def test_a_disk_that_fills_after_the_first_line_fails_a_backup(shell, line):
    shell.boot("--machines 1")
    room = len(shell.until(line).splitlines()[0]) + 20

    def limit_files():
        signal.signal(signal.SIGXFSZ, signal.SIG_IGN)
        resource.setrlimit(resource.RLIMIT_FSIZE, (room, room))

    with open(shell.folder / "backup", "wb") as backup:
        result = run_into(shell, backup, line, "L", preexec_fn=limit_files)
    assert result.returncode == 7 and "cannot write" in result.stderr


def test_a_receiver_whose_terminal_has_gone_confirms_nothing_more(shell):
    shell.boot("--delivery-timeout 5min")
    screen, terminal = pty.openpty()
    receiver = shell.start("receive --as w1", stdout=terminal)
    os.close(terminal)
    eventually(lambda: shell.cause("w1") == "none")
    shell.run("send --from w0 --to w1 first")
    assert b"first" in os.read(screen, 100)
    os.close(screen)
    assert shell.json("send --from w0 --to w1 second", 1)["unknown"] == 1
    assert receiver.finish() == 7
