"""`log append` and `log read`."""

import json

from conftest import eventually

LINES = "".join(f"row {n} {'é' * (n % 300)}\n" for n in range(10_000)).encode()


def read(shell, arguments):
    shell.run("log read " + arguments)
    return shell.last.stdout


def test_lines_are_appended_in_one_commit_or_not_at_all(shell):
    shell.boot("--machines 3")
    assert "no saved state" in shell.run("log read w0", 1)
    assert shell.json("log append --as w0", stdin=LINES)["records"] == 10_000
    shell.run("log append --as w0", stdin=b"\xef\xbb\xbfone\r\n\r\nthree")
    shell.run("log append --as w0 [1,2]")
    assert "record 2" in shell.run("log append --as w0", 2, stdin=b"a\n" + b"b" * 600_000)
    assert read(shell, "w0 -m m1") == LINES + b"one\n\nthree\n[1,2]\n"
    assert shell.cause("w0") == "closed"
    assert "log read" in shell.run("fetch w0", 2)
    assert "(a log)" in shell.run("why w0", None)
    assert shell.json("why w0", None)["published"]["bytes"] is None


def test_records_are_printed_safely_or_exactly(shell):
    shell.boot("--machines 1")
    shell.run("log append --as w0", stdin=b"text\nand \x1b\xff\n")
    assert read(shell, "w0") == b"text\nand \\x1b\\xff\n"
    assert read(shell, "w0 --raw") == b"textand \x1b\xff"
    lines = map(json.loads, read(shell, "w0 --json").splitlines())
    assert list(lines) == [{"record": "text"}, {"record_hex": "616e64201bff"}]


def test_other_state_goes_only_with_replace(shell):
    shell.boot("--machines 1")
    shell.run("publish --as w0 state")
    assert "published" in shell.run("log append --as w0 a", 3)
    assert "published" in shell.run("log read w0", 3)
    for record in "bc":
        shell.run(f"log append --as w0 --replace {record}")
        assert read(shell, "w0 --raw") == record.encode()
    last = shell.json("log append --as w0 d")["stamp"]["incarnation"]
    assert "--replace" in shell.run("publish --as w0 state", 2)
    shell.run("publish --as w0 --replace state")
    assert shell.run("fetch w0") == "state"
    assert read(shell, f"w0 --raw --incarnation {last}") == b"cd"


def test_it_can_be_run_more_often_than_a_commit_has_runs(shell):
    shell.boot("--machines 1 --max-state-bytes 128B")  # Which has room for three.
    for number in range(8):
        shell.run(f"log append --as w0 {number}")
    assert read(shell, "w0 --raw") == b"01234567"


def test_health_names_a_disk_that_refuses_only_logs(shell):
    shell.boot("--machines 3")
    shell.run("log append --as w0 first")
    folder = next(shell.folder.rglob("m1/logs-*"))
    folder.rename(shell.folder / "aside")
    folder.touch()
    writer = shell.start("log append --as w0 --timeout 600s second")
    for machine in shell.agents:
        eventually(lambda: "on the disk of m1" in shell.run(f"health -m {machine}", None))
    assert shell.json("health -m m2", 1)["refusing_logs"] == ["m1"]
    eventually(lambda: shell.json("status -m m2", None)["metrics"]["peer_disks_failing"] == 1)

    folder.unlink()
    writer.wait_for("Committed")
    eventually(lambda: not shell.json("health -m m2", None)["refusing_logs"])
    assert read(shell, "w0 --raw") == b"firstsecond"
