"""An agent that exports the workers of a whole large fleet."""

import gzip
import os
import re
import socket
from http.client import HTTPConnection
from pathlib import Path

import pytest
from conftest import PATIENCE, Shell, eventually

WORKERS = 8000


def start_lone_witness(shell: Shell, others: int = 8) -> str:
    """Returns its metrics address. The other machines are never heard."""
    shell.run("init --machines 1 --workers 1 --metrics --agent-memory 1GiB")
    machines = "".join(
        f'n{i} = {{ id = {i}, address = "127.1.0.{i}:1" }}\n' for i in range(1, others + 1)
    )
    workers = "".join(
        f'w{i} = {{ id = {i}, machine = "n{i % others + 1}" }}\n' for i in range(1, WORKERS)
    )
    file = shell.folder / "fleet.toml"
    text = re.sub(r"(?m)^m0 .*\n", lambda line: line[0] + machines, file.read_text())
    file.write_text(re.sub(r"(?m)^w0 .*\n", lambda line: line[0] + workers, text))
    shell.start_agents("m0")
    eventually(lambda: shell.json("status -m m0", None).get("state") == "running")
    return str(shell.fleet()["machines"]["m0"]["metrics"])


def scrape(address: str, coding: str = "identity") -> bytes:
    connection = HTTPConnection(address, timeout=PATIENCE)
    connection.request("GET", "/metrics", headers={"Accept-Encoding": coding})
    body = connection.getresponse().read()
    return gzip.decompress(body) if coding == "gzip" else body


def scrape_as_of_old(address: str) -> bytes:
    host, port = address.split(":")
    with socket.create_connection((host, int(port)), PATIENCE) as connection:
        connection.sendall(b"GET /metrics HTTP/1.0\r\n\r\n")
        return connection.makefile("rb").read().partition(b"\r\n\r\n")[2]


def test_a_long_scrape_is_whole_in_every_coding(shell: Shell) -> None:
    address = start_lone_witness(shell)
    for text in [scrape(address), scrape(address, "gzip"), scrape_as_of_old(address)]:
        for family in [b"restarts_total", b"crash_loop", b"unheard_seconds", b"up"]:
            ids = re.findall(rb'\nhearsay_worker_%s{worker_id="(\d+)"' % family, text)
            assert list(map(int, ids)) == list(range(WORKERS))
            assert text.count(b"# TYPE hearsay_worker_%s " % family) == 1


def test_a_scrape_stays_short_while_hundreds_of_machines_are_away(shell: Shell) -> None:
    text = scrape(start_lone_witness(shell, others=250))
    assert text.count(b"\nhearsay_machine_unheard{") == 250
    assert len(text) < 200 << 10


@pytest.mark.skipif(bool(os.environ.get("SANITIZERS")), reason="a sanitizer's own memory")
def test_a_scrape_takes_little_memory_however_many_workers_it_has(shell: Shell) -> None:
    address = start_lone_witness(shell)
    status = Path(f"/proc/{shell.agents['m0'].pid}/status")

    def peak_kib() -> int:
        return int(status.read_text().split("VmHWM:")[1].split()[0])

    before = peak_kib()
    assert len(scrape(address)) > 2 << 20 and scrape(address, "gzip")
    assert peak_kib() - before < 4 << 10
