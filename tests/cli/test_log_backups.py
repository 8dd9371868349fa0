"""Logs in `snapshot` and `restore`."""

import json
import shutil
import subprocess

import pytest
from conftest import Shell, eventually
from test_logs import LINES, read
from test_restore import fetch, restore


@pytest.fixture
def saved(shell):
    """A folder with two logs, one of them empty, and a published state."""
    shell.boot("--machines 3 --workers 4")
    shell.run("log append --as w0", stdin=LINES)
    shell.run("log append --as w1")
    shell.run("publish --as w2 state")
    assert shell.run("snapshot --out saved").count("a log") == 2
    return shell.folder / "saved"


@pytest.fixture
def other(tmp_path):
    (tmp_path / "other").mkdir()
    shell = Shell(tmp_path / "other")
    yield shell
    shell.clean_up()


def manifest_of(folder):
    return json.loads((folder / ".manifest.json").read_text())


def damage_every_copy(shell):
    for folder in shell.folder.rglob("logs-*"):
        with max(folder.iterdir(), key=lambda file: file.stat().st_size).open("r+b") as pages:
            pages.seek(2_000_000)
            pages.write(b"damage")


def test_logs_are_restored_whole_and_only_once(shell, saved, other):
    assert manifest_of(saved)["format"] == 3  # Earlier releases read only 1 and 2.
    assert (saved / "w0+log").stat().st_mode & 0o077 == 0
    # The log is over this quota, as one may be during a rewrite.
    other.boot("--machines 3 --workers 4 --log-quota 2MiB")
    assert restore(other, saved) == dict.fromkeys(["w0", "w1", "w2"], "restored")
    assert (read(other, "w0"), read(other, "w1"), fetch(other, "w2")) == (LINES, b"", b"state")
    other.run("log append --as w1 later")
    assert set(restore(other, saved).values()) == {"kept"}
    assert read(other, "w1") == b"later\n"


def test_a_log_that_is_damaged_or_missing_restores_nothing(saved, other):
    other.boot("--machines 1 --workers 4")
    whole = (saved / "w0+log").read_bytes()
    for name, contents, words in [
        ("w0+log", whole[: 4 + whole[0]], "cut short"),
        ("w0+log", whole[:-1] + b"?", "damaged"),
        ("w0+log", b"\xff" * len(whole), "damaged"),
        ("w0+log", None, "missing"),
        ("w3+log", b"", "not in"),
        (".manifest.json", None, "no log can be checked"),
    ]:
        copy = shutil.copytree(saved, other.folder / "copy")
        (copy / name).unlink() if contents is None else (copy / name).write_bytes(contents)
        assert words in other.run("restore copy --unchecked", 2)
        shutil.rmtree(copy)
    other.run("fetch w2", 1)


def test_the_rest_of_a_damaged_backup_is_taken_only_when_asked_for(saved, other):
    other.boot("--machines 1 --workers 4")
    for name in ("w1+log", "w2"):
        (saved / name).rename(saved / f".{name}")
    assert "give --unchecked. Nothing was restored" in other.run(f"restore {saved}", 2)
    whole = (saved / "w0+log").read_bytes()
    (saved / "w0+log").write_bytes(whole[:-1])
    assert "cut short" in other.run(f"restore {saved} --unchecked", 2)
    other.run("log read w0", 1)
    (saved / "w0+log").write_bytes(whole)
    assert restore(other, f"{saved} --unchecked") == {"w0": "restored"}
    assert read(other, "w0") == LINES


def test_a_worker_that_retires_before_its_log_is_read_has_no_state(shell):
    shell.boot("--machines 1 --workers 2")
    shell.run("publish --as w1", stdin=bytes(60_000))
    shell.run("log append --as w0 gone")
    # The other worker's line comes first, and fills the pipe.
    backup = shell.start("snapshot --out saved --json", stdout=subprocess.PIPE)
    backup.stdout.read(1)
    shell.run("fleet retire worker w0")
    shell.until("log read w0", 2)
    backup.stdout.read()
    assert backup.finish() == 0 and "w0" in manifest_of(shell.folder / "saved")["stateless"]


def test_a_restore_into_a_fleet_with_no_record_names_that(saved, other):
    other.run("init --machines 3 --workers 4")
    other.start_agents("m0", "m1")
    eventually(
        lambda: "start all of its witnesses" in other.run(f"restore {saved} --timeout 1s", None)
    )
    assert b"damaged log" not in other.last.stdout


def test_a_log_past_the_quota_is_not_restored_in_part(saved, other):
    other.boot("--machines 1 --workers 4 --log-quota 1MiB")
    assert restore(other, saved, 2)["w0"] == "failed"
    assert b"log_quota" in other.last.stdout
    other.run("log read w0", 1)


def test_lines_lack_logs_and_say_so(shell, saved, other):
    assert "a log" in shell.run("snapshot")
    assert "lacks the log of w0" in shell.run("snapshot --json", 4)
    (other.folder / "saved.jsonl").write_bytes(shell.last.stdout)
    other.boot("--machines 1 --workers 4")
    assert restore(other, "saved.jsonl", 4) == {"w0": "failed", "w1": "failed", "w2": "restored"}
    assert b"snapshot --out" in other.last.stderr


def test_a_backup_that_cannot_read_a_log_fails_and_so_does_its_restore(shell, other):
    shell.boot("--machines 1")
    shell.run("log append --as w0", stdin=LINES)
    damage_every_copy(shell)
    shell.run("snapshot --out saved", 4)
    folder = shell.folder / "saved"
    assert manifest_of(folder)["unsure"] == ["w0"] and not list(folder.glob("w0*"))
    other.boot("--machines 1")
    assert restore(other, folder, 4) == {"w0": "failed"}


@pytest.mark.parametrize("is_damaged", [False, True])
def test_a_log_goes_back_to_its_backup_when_it_is_named(shell, is_damaged):
    shell.boot("--machines 3")
    shell.run("log append --as w0", stdin=LINES)
    shell.run("snapshot --out saved")
    shell.run("log append --as w0 later")
    if is_damaged:
        damage_every_copy(shell)
        eventually(lambda: "log restore" in shell.run("log read w0 --timeout 1s", None))
        eventually(lambda: "log restore" in shell.run("restore saved --timeout 1s", None))
    assert "no log of" in shell.run("log restore --as w1 saved", 2)
    assert shell.json("log restore --as w0 saved")["records"] == 10_000
    assert read(shell, "w0") == LINES
