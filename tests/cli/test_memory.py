"""What the commands say of memory."""

import re
from pathlib import Path

from conftest import eventually

MIB = 1 << 20


def test_status_counts_the_run_folder(shell):
    shell.boot("--machines 1 --workers 8")
    folder = Path(shell.fleet()["run_dir"]) / "m0"

    def counts_each_page_once():
        status = shell.json("status")
        text = Path(f"/proc/{status['pid']}/status").read_text()
        own = sum(int(kib) << 10 for kib in re.findall(r"Rss(?:Anon|File):\s+(\d+)", text))
        shared = sum(file.lstat().st_blocks * 512 for file in folder.iterdir())
        assert shared > 32 * MIB
        return abs(status["metrics"]["resident_bytes"] - own - shared) < MIB

    eventually(counts_each_page_once)
    assert float(re.search(r"Memory: ([\d.]+) MiB of ", shell.run("status"))[1]) > 32
