"""`restore`. The files in released/ were saved by commit d4d7cd7, and must never change."""

import json
import shutil
from pathlib import Path

import pytest

RELEASED = Path(__file__).parent / "released"
STATES = {
    "w0": b"42 jobs done",
    "w1": b"",
    "w2": bytes(range(256)) * 3,
    "w4": b"line one\r\nline two\n",
}


def restore(shell, line, code=0):
    shell.run(f"restore {line} --json", code)
    lines = map(json.loads, shell.last.stdout.splitlines())
    return {line["worker"]: line["result"] for line in lines}


def fetch(shell, worker):
    shell.run(f"fetch {worker}")
    return shell.last.stdout


@pytest.mark.parametrize("saved", ["snapshot", "snapshot.jsonl"])
def test_what_the_first_release_saved_is_restored_whole_and_only_once(shell, saved):
    shell.boot("--machines 3 --workers 6")
    assert restore(shell, RELEASED / saved) == dict.fromkeys(STATES, "restored")
    assert {name: fetch(shell, name) for name in STATES} == STATES
    shell.run("fetch w3", 1)
    assert shell.cause("w0") == "closed"
    assert restore(shell, RELEASED / saved) == dict.fromkeys(STATES, "kept")


def test_a_version_that_may_be_newer_is_never_replaced(shell):
    shell.boot("--machines 3")
    shell.run("publish --as w0 old")
    shell.run("snapshot --out saved --json")
    (shell.folder / "saved.jsonl").write_bytes(shell.last.stdout)
    shell.run("publish --as w0 new")
    assert restore(shell, "saved") == restore(shell, "saved.jsonl") == {"w0": "kept"}
    assert fetch(shell, "w0") == b"new"


def test_a_version_that_is_older_by_its_stamp_is_replaced(shell):
    shell.boot("--machines 2")
    shell.run("publish --as w0 old")
    line = shell.json("fetch w0")
    line["stamp"]["event"] += 1
    line["hex"] = b"new".hex()
    # As an editor on another system may save it.
    (shell.folder / "saved").write_bytes(b"\xef\xbb\xbf" + json.dumps(line).encode() + b"\r\n\r\n")
    assert restore(shell, "saved") == {"w0": "restored"}
    assert fetch(shell, "w0") == b"new"
    line["stamp"]["incarnation"] = str(1 << 60)
    (shell.folder / "foreign").write_text(json.dumps(line))
    assert restore(shell, "foreign") == {"w0": "kept"}


def kill_all_but_the_first(shell):
    for machine in ["m1", "m2"]:
        shell.agents[machine].kill()
        shell.agents[machine].wait()


def test_no_version_is_replaced_before_the_other_machines_are_missed(shell):
    shell.boot("--machines 3 --workers 6")
    shell.run("publish --as w0 new")
    kill_all_but_the_first(shell)
    expected = dict.fromkeys(STATES, "failed") | {"w0": "kept"}
    assert restore(shell, RELEASED / "snapshot", 4) == expected
    shell.until("fetch w0", 4)
    assert shell.last.stdout == b"new"


def test_nothing_is_restored_over_a_version_that_may_be_out_of_reach(shell):
    shell.boot("--machines 3 --workers 6")
    kill_all_but_the_first(shell)
    # Until it misses the others, m0 may still vouch for its own worker.
    shell.until("fetch w0", 4)
    assert set(restore(shell, RELEASED / "snapshot", 4).values()) == {"failed"}


def test_running_workers_and_those_of_other_machines_are_named(shell):
    shell.boot("--machines 2 --workers 6")
    shell.listener("w2")
    results = restore(shell, f"{RELEASED / 'snapshot'} -m m0", 6)
    assert results == {"w0": "restored", "w1": "elsewhere", "w2": "failed", "w4": "restored"}


def test_bad_input_is_named_and_restores_nothing(shell):
    shell.boot("--machines 2 --workers 6")
    folder = Path(shutil.copytree(RELEASED / "snapshot", shell.folder / "saved"))
    for name, content, cause in [
        ("w3", bytes(65537), "max_state_bytes"),
        ("w3.a8Xk2p", b"half", "unfinished snapshot"),
    ]:
        (folder / name).write_bytes(content)
        output = shell.run("restore saved", 2)
        assert name in output and cause in output
        (folder / name).unlink()

    lines = (RELEASED / "snapshot.jsonl").read_bytes()
    for content, cause in [
        (lines[:-10], "bad:6: this is cut short"),
        (lines.replace(b"fdfeff", b"", 1), "cut short or damaged"),
        (lines.replace(b"fdfeff", b"fdfefg", 1), "cut short or damaged"),
        (lines + lines, "twice"),
        (b"[1]", "bad:1"),
        (bytes(1 << 20), "too long"),
        (b"", "no state"),
    ]:
        (shell.folder / "bad").write_bytes(content)
        assert cause in shell.run("restore bad", 2)
    assert "no such" in shell.run("restore missing", 2)
    shell.run("fetch w0", 1)


def test_a_damaged_folder_is_named_and_restores_nothing(shell):
    shell.boot("--machines 2 --workers 6")
    shell.run("publish --as w0 'a whole state'")
    shell.run("snapshot --out saved")
    folder = shell.folder / "saved"
    manifest = (folder / ".manifest.json").read_bytes()
    # A state that the fleet lacks, so that restoring it would show.
    (folder / "w0").rename(folder / "w1")
    manifest = manifest.replace(b'"w0"', b'"w1"')
    whole = {"w1": b"a whole state", ".manifest.json": manifest}

    def lay_out(files):
        for file in folder.iterdir():
            file.unlink()
        for name, content in files.items():
            if content is not None:
                (folder / name).write_bytes(content)

    for name, content, cause in [
        ("w1", b"a whole", "cut short"),
        ("w1", b"", "cut short"),
        ("w1", b"a whole stale", "checksum"),
        ("w1", None, "missing"),
        ("w2", b"stray", "not in .manifest.json"),
        (".manifest.json", manifest[:-1], "cut short"),
        (".manifest.json", b"", "cut short"),
        (".manifest.json", manifest.replace(b"true", b"false"), "did not finish"),
    ]:
        lay_out(whole | {name: content})
        output = shell.run("restore saved", 2)
        assert cause in output and "Nothing was restored" in output
    shell.run("fetch w1", 1)
    lay_out(whole)
    assert restore(shell, "saved") == {"w1": "restored"}
    assert fetch(shell, "w1") == b"a whole state"
