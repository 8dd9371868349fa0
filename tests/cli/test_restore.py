"""`restore`. The files in released/ were saved by 0.2.0 and 0.3.0, and must never change."""

import contextlib
import json
import os
import re
import shutil
import socket
import subprocess
import time
from pathlib import Path

import pytest
from conftest import BIN, eventually

RELEASED = Path(__file__).parent / "released"
FOLDER = RELEASED / "0.3.0/snapshot"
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


def assert_no_flag_restores(shell, result="failed"):
    for flag in ["", " --unchecked", " --unchecked --replace"]:
        assert restore(shell, "saved.jsonl" + flag, 4 * (result == "failed")) == {"w0": result}


def fetch(shell, worker):
    shell.run(f"fetch {worker}")
    return shell.last.stdout


@pytest.mark.parametrize(
    "saved", ["snapshot --unchecked", "snapshot.jsonl", "0.3.0/snapshot", "0.3.0/snapshot.jsonl"]
)
def test_what_earlier_releases_saved_is_restored_whole_and_only_once(shell, saved):
    shell.boot("--machines 3 --workers 6")
    assert restore(shell, RELEASED / saved) == dict.fromkeys(STATES, "restored")
    assert b"cannot be seen" in shell.last.stderr or b"did not note" in shell.last.stderr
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
    # Such a line, as versions before 0.4 wrote, does not show whose stamp that is.
    assert restore(shell, "saved", 4) == {"w0": "failed", "w1": "failed"}
    assert fetch(shell, "w0") == b"old"
    assert restore(shell, "saved --unchecked", 4) == {"w0": "failed"}
    assert restore(shell, "saved --unchecked --replace") == {"w0": "restored"}
    assert fetch(shell, "w0") == b"new"
    line["stamp"]["incarnation"] = str(1 << 60)
    (shell.folder / "foreign").write_text(json.dumps(line))
    assert restore(shell, "foreign --unchecked --replace") == {"w0": "kept"}


def stop_and_wipe(shell):
    for agent in shell.agents.values():
        agent.kill()
        agent.wait()
    shutil.rmtree(shell.fleet()["run_dir"])
    shutil.rmtree(shell.folder / "fleet.state")


def start_last(shell, last, *first):
    """So that it has the latest era, though one is up to 150 ms ahead of the clock."""
    shell.start_agents(*first)
    shell.agents[first[0]].wait_for("have recorded this start")
    time.sleep(0.2)
    shell.start_agents(last)


def image_the_disks(shell):
    def copy(source, target):
        with contextlib.suppress(FileNotFoundError):  # A running agent renames its new files.
            shutil.copy2(source, target)

    records = shutil.ignore_patterns("incarnations.*")
    disks, image = shell.folder / "fleet.state", shell.folder / "image"
    shutil.copytree(disks, image, ignore=records, copy_function=copy)


def go_back_to_the_image(shell):
    stop_and_wipe(shell)
    (shell.folder / "image").rename(shell.folder / "fleet.state")


def found_again(shell):
    shell.start_agents(*shell.agents)
    shell.wait_until_all_heard()
    if len(shell.agents) < 3:
        shell.until("fleet recover -m m0")
    shell.until("snapshot")


def lose_every_disk(shell):
    stop_and_wipe(shell)
    found_again(shell)


def back_up(shell, options="", code=0):
    shell.run(f"snapshot --out saved --json {options}", code)
    (shell.folder / "saved.jsonl").write_bytes(shell.last.stdout)
    return shell.last.stdout


def with_clock(days_ahead):
    """The arguments with which `env` runs the program."""
    if os.environ.get("SANITIZERS"):
        pytest.skip("it preloads a library")
    clock = (
        f"LD_PRELOAD={BIN.parent}/lib/libskewed_clock.so SKEWED_CLOCK={days_ahead * 864 * 10**8}"
    )
    return f"{clock} {BIN}/hearsay"


def back_up_with_clock(shell, days_ahead):
    if days_ahead == 0:
        return back_up(shell)
    shell.run(with_clock(days_ahead) + " snapshot --json", program=shutil.which("env"))
    return (shell.folder / "saved.jsonl").write_bytes(shell.last.stdout)


def kill_all_but_the_first(shell):
    for machine in ["m1", "m2"]:
        shell.agents[machine].kill()
        shell.agents[machine].wait()


def test_no_version_is_replaced_before_the_other_machines_are_missed(shell):
    shell.boot("--machines 3 --workers 6")
    shell.run("publish --as w0 new")
    kill_all_but_the_first(shell)
    # Not even w0 is "kept", since one copy cannot show that its version is saved.
    assert restore(shell, f"{FOLDER} -m m0", 4) == dict.fromkeys(STATES, "elsewhere") | {
        "w0": "failed"
    }
    shell.until("fetch w0", 4)
    assert shell.last.stdout == b"new"


def test_nothing_is_restored_over_a_version_that_may_be_out_of_reach(shell):
    shell.boot("--machines 3 --workers 6")
    kill_all_but_the_first(shell)
    # Until it misses the others, m0 may still vouch for its own worker.
    shell.until("fetch w0", 4)
    assert set(restore(shell, f"{FOLDER} --timeout 3s", 4).values()) == {"failed"}


def test_running_workers_and_those_of_other_machines_are_named(shell):
    shell.boot("--machines 2 --workers 6")
    shell.listener("w2")
    results = restore(shell, f"{FOLDER} -m m0", 6)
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
        (bytes(1 << 20), "bad:1: this is damaged"),
        (b'{"hex": "' + b"0" * (1 << 20), "too long"),
        (b"", "no state"),
    ]:
        (shell.folder / "bad").write_bytes(content)
        assert cause in shell.run("restore bad", 2)
    assert "no such" in shell.run("restore missing", 2)
    shell.run("fetch w0", 1)


def test_a_damaged_folder_is_named_and_restores_nothing(shell):
    shell.boot("--machines 2 --workers 6")
    shell.run("publish --as w1 'a whole state'")
    shell.run("snapshot --out saved")
    folder = shell.folder / "saved"
    manifest = (folder / ".manifest.json").read_bytes()
    lose_every_disk(shell)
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
        (".manifest.json", manifest.replace(b'"w0"', b'"w7"'), "damaged"),
        (".manifest.json", manifest.replace(b'"format":2', b'"format":1'), "damaged"),
        (".manifest.json", b'{"format":1,"finished":false,"states":[]}', "did not finish"),
        (".manifest.json", None, "--unchecked"),
    ]:
        lay_out(whole | {name: content})
        output = shell.run("restore saved", 2)
        assert cause in output and "Nothing was restored" in output
    shell.run("fetch w1", 1)
    lay_out(whole)
    assert restore(shell, "saved") == {"w1": "restored"}
    assert fetch(shell, "w1") == b"a whole state"


def test_the_top_folder_of_a_volume_holds_a_backup(shell):
    shell.boot("--machines 2 --workers 2")
    shell.run("publish --as w1 text")
    (shell.folder / "volume/lost+found").mkdir(parents=True)
    shell.run("snapshot --out volume")
    assert "not empty" in shell.run("snapshot --out volume", 2)
    lose_every_disk(shell)
    (shell.folder / "volume/w0").mkdir()
    assert "not a file" in shell.run("restore volume", 2)
    (shell.folder / "volume/w0").rmdir()
    assert restore(shell, "volume") == {"w1": "restored"}


def test_lines_are_read_from_standard_input(shell):
    shell.boot("--machines 2 --workers 2")
    shell.run("publish --as w1 text")
    lines = back_up(shell)
    lose_every_disk(shell)
    assert "1 of the snapshot's 2" in shell.run("restore -", 2, lines.splitlines()[0])
    assert shell.json("restore -", stdin=lines)["result"] == "restored"
    assert fetch(shell, "w1") == b"text"


def test_lines_that_are_missing_or_damaged_restore_nothing(shell):
    shell.boot("--machines 2 --workers 3")
    for name in ["w0", "w1"]:
        shell.run(f"publish --as {name} balance=100")
    lines = sorted(back_up(shell).splitlines(keepends=True))
    whole = b"".join(lines)
    lose_every_disk(shell)
    for content, cause in [
        (lines[0] + lines[2], "2 of the snapshot's 3 lines"),
        (lines[0] + lines[1], "2 of the snapshot's 3 lines"),
        (lines[0] + lines[1] + lines[1], "twice"),
        (whole.replace(b"=100".hex().encode(), b"=900".hex().encode(), 1), "checksum"),
        (whole.replace(b'"w0"', b'"w2"', 1), "checksum"),
        (whole.replace(b'"event":', b'"event":1', 1), "checksum"),
        (whole.replace(b'"entries":3', b'"entries":2'), "checksum"),
        (whole.replace(b'"xxh3"', b'"xxh2"'), "not a line"),
        (whole + (RELEASED / "snapshot.jsonl").read_bytes(), "another snapshot"),
    ]:
        (shell.folder / "bad").write_bytes(content)
        output = shell.run("restore bad", 2)
        assert cause in output and "Nothing was restored" in output
    shell.run("fetch w0", 1)

    (shell.folder / "cut").write_bytes(lines[0] + lines[1][:-20])
    assert restore(shell, "cut --unchecked") == {"w0": "restored"}
    # As other tools write it again.
    tidy = [json.dumps(json.loads(line), sort_keys=True) for line in reversed(lines)]
    (shell.folder / "tidy").write_text("\ufeff" + "\r\n".join(tidy))
    assert restore(shell, "tidy") == {"w0": "kept", "w1": "restored"}
    assert shell.last.stderr == b""


def test_an_older_file_without_a_line_for_each_worker_is_not_taken_for_whole(shell):
    shell.boot("--machines 2 --workers 6")
    lines = sorted((RELEASED / "0.3.0/snapshot.jsonl").read_bytes().splitlines(keepends=True))
    # That version wrote an id for a name that it did not know.
    (shell.folder / "cut").write_bytes(b"".join(lines[:4]).replace(b'"w2"', b'"#2"'))
    restored = dict.fromkeys(["w0", "w1", "w2"], "restored")
    assert restore(shell, "cut", 4) == restored | {"w4": "failed", "w5": "failed"}
    assert restore(shell, "cut --unchecked") == dict.fromkeys(restored, "kept")


@pytest.mark.parametrize("saved", ["saved", "saved.jsonl"])
def test_what_was_out_of_the_snapshots_reach_is_named_and_not_taken_for_the_newest(shell, saved):
    shell.boot("--machines 3 --workers 2")
    shell.run("publish --as w0 old")
    kill_all_but_the_first(shell)
    shell.until("fetch w0", 4)
    back_up(shell, code=4)
    lose_every_disk(shell)
    assert restore(shell, saved, 4) == {"w0": "failed", "w1": "failed"}
    shell.run("fetch w0", 1)
    assert restore(shell, f"{saved} --unchecked") == {"w0": "restored"}
    assert b"w1" in shell.last.stderr and fetch(shell, "w0") == b"old"


def test_a_version_without_its_copies_is_not_called_kept(shell):
    shell.boot("--machines 3 --workers 6")
    shell.agents["m2"].kill()
    shell.run("publish --as w0 unsaved --timeout 2s", 5)
    assert restore(shell, f"{FOLDER} -m m0 --timeout 3s", None)["w0"] == "failed"
    # Another host's worker may be running by now, and publish faster than disks save.
    assert restore(shell, f"{FOLDER} -m m1 --timeout 3s", None)["w0"] == "elsewhere"
    shell.start_agents("m2")
    eventually(lambda: restore(shell, f"{FOLDER} -m m0", None).get("w0") == "kept")
    assert shell.json("fetch w0")["copies"] == 3


@pytest.mark.parametrize(("same_id", "days_ahead"), [(False, 0), (True, 0), (True, 1)])
def test_a_stamp_from_before_the_fleet_file_was_made_afresh_replaces_nothing(
    shell, same_id, days_ahead
):
    file = shell.folder / "fleet.toml"
    shell.run("init --machines 2 --workers 1")
    first = file.read_text()
    shell.run("fleet move worker w0 --to m1")
    shell.start_agents("m0", "m1")
    shell.until("publish --as w0 'from the backup'")
    back_up_with_clock(shell, days_ahead)
    stop_and_wipe(shell)
    file.write_text(first if same_id else first.replace(shell.fleet()["id"], "ab", 1))
    found_again(shell)
    if same_id:
        assert_no_flag_restores(shell)
        shell.run("fetch w0", 1)
    else:
        assert restore(shell, "saved.jsonl") == {"w0": "restored"}
    shell.run("publish --as w0 'a month of work'")
    assert_no_flag_restores(shell, "failed" if same_id else "kept")
    shell.run("fleet move worker w0 --to m1")
    eventually(lambda: "w0" in shell.run("status -m m1", None))
    assert restore(shell, "saved.jsonl", 4 * same_id) == {"w0": "failed" if same_id else "kept"}
    if same_id and not days_ahead:
        assert restore(shell, "saved.jsonl --unchecked --replace", 4) == {"w0": "failed"}
    assert fetch(shell, "w0") == b"a month of work"


def raise_moves_as_advised(shell):
    advice = re.search(r"moves = \d+", shell.last.stdout.decode()).group()
    file, draft = shell.folder / "fleet.toml", shell.folder / "draft.toml"
    draft.write_text(file.read_text().replace('machine = "m0"', f'machine = "m0", {advice}'))
    shell.run("fleet check -f draft.toml --after fleet.toml")
    draft.rename(file)
    for agent in shell.agents.values():
        agent.wait_for("took up")


def test_a_fleet_file_that_lacks_a_move_keeps_no_older_version_in_silence(shell):
    shell.run("init --machines 3 --workers 1")
    start_last(shell, "m1", "m0", "m2")  # So only the fleet file is in the way.
    shell.until("publish --as w0 monday")
    image_the_disks(shell)
    file = shell.folder / "fleet.toml"
    first = file.read_text()
    shell.run("fleet move worker w0 --to m1")
    shell.until("publish --as w0 friday")
    back_up(shell)
    go_back_to_the_image(shell)
    file.write_text(first)
    shell.start_agents(*shell.agents)
    assert shell.until("fetch w0") == "monday"
    assert_no_flag_restores(shell)
    assert b"may be newer" in shell.last.stdout
    assert fetch(shell, "w0") == b"monday"
    restore(shell, "saved.jsonl --unchecked --replace", 4)
    raise_moves_as_advised(shell)
    # Any move would have done as much, and "monday" may have been saved since the backup.
    assert restore(shell, "saved.jsonl", 4) == {"w0": "failed"}
    assert restore(shell, "saved.jsonl --replace") == {"w0": "restored"}
    assert fetch(shell, "w0") == b"friday"


def test_nothing_is_restored_under_a_stamp_that_the_backup_would_later_beat(shell):
    shell.boot("--machines 3 --workers 1")
    shell.run("publish --as w0 old")
    back_up(shell)
    stop_and_wipe(shell)
    for machine in shell.agents:
        command = with_clock(-1) + f" agent -m {machine}"
        shell.agents[machine] = shell.start(command, program=shutil.which("env"))
    shell.until("snapshot")
    shell.run("fetch w0", 1)
    assert_no_flag_restores(shell)
    assert b"clock" in shell.last.stdout
    raise_moves_as_advised(shell)
    assert restore(shell, "saved.jsonl") == {"w0": "restored"}
    shell.run("publish --as w0 new")
    for agent in shell.agents.values():
        agent.terminate()
        agent.finish()
    shutil.rmtree(shell.fleet()["run_dir"])
    shell.start_agents(*shell.agents)
    shell.until("snapshot")
    assert_no_flag_restores(shell, "kept")
    assert fetch(shell, "w0") == b"new"


def test_a_machine_of_this_host_is_waited_for_and_never_called_elsewhere(shell):
    shell.run("init --machines 6 --workers 6")
    shell.run("fleet add machine far 192.0.2.1")
    shell.run("fleet move worker w4 --to far")
    shell.run("fleet move worker w2 --to m5")
    shell.start_agents("m0", "m1", "m2", "m3", "m4")
    shell.until("snapshot")
    results = restore(shell, f"{FOLDER} --timeout 3s", 4)
    assert (results["w2"], results["w4"]) == ("failed", "elsewhere")
    waiting = shell.start(f"restore {FOLDER} --timeout 50s")
    shell.start_agents("m5")
    assert waiting.finish() == 0 and fetch(shell, "w2") == STATES["w2"]


def test_a_snapshot_names_workers_as_its_agent_does(shell):
    shell.run("init --machines 2 --workers 1")
    shutil.copy(shell.folder / "fleet.toml", shell.folder / "older.toml")
    shell.run("fleet add worker late --on m1")
    shutil.copy(shell.folder / "fleet.toml", shell.folder / "newer.toml")
    shell.run("fleet add worker later --on m1 -f newer.toml")
    shell.start_agents("m0", "m1")
    shell.until("publish --as late text")
    assert b'"late"' in back_up(shell, "-f older.toml")
    assert (shell.folder / "saved/late").read_text() == "text"
    assert "newer.toml has later" in shell.run("snapshot -f newer.toml", 4)


def test_a_snapshot_does_not_pass_over_a_worker_that_only_other_machines_list(shell):
    shell.run("init --machines 3 --workers 1 --max-message-bytes 1KiB --agent-memory 1GiB")
    file = shell.folder / "fleet.toml"
    # That bound has no room for the worker's id, so the record cannot bring it to m0.
    (shell.folder / "older.toml").write_text(file.read_text().replace('"1 GiB"', '"40 MiB"'))
    file.write_text(file.read_text() + 'late = { id = 30000, machine = "m1" }\n')
    shell.agents["m0"] = shell.start("agent -m m0 -f older.toml")
    shell.start_agents("m1", "m2")
    eventually(lambda: "#30000" in shell.run("snapshot -m m0 -f older.toml", None))
    back_up(shell, "-m m0 -f older.toml", 4)
    lose_every_disk(shell)
    assert restore(shell, "saved.jsonl", 4) == restore(shell, "saved", 4) == {"late": "failed"}


def test_a_slow_reader_does_not_cut_a_snapshot_short(shell):
    shell.boot("--machines 1 --workers 24")
    for index in range(24):
        shell.run(f"publish --as w{index}", stdin=bytes(60_000))
    snapshot = shell.start("snapshot --json --timeout 3s", stdout=subprocess.PIPE)
    first = snapshot.stdout.readline()
    time.sleep(3.5)
    assert len((first + snapshot.stdout.read()).splitlines()) == 24 and snapshot.finish() == 0


@pytest.mark.parametrize(("moves", "days_ahead"), [(False, 0), (True, 0), (True, -1)])
def test_a_backup_replaces_an_older_version_whichever_machine_booted_first(
    shell, moves, days_ahead
):
    shell.run("init --machines 3 --workers 1")
    start_last(shell, "m0", "m1", "m2")
    shell.until("publish --as w0 old")
    image_the_disks(shell)
    if moves:
        shell.run("fleet move worker w0 --to m1")
    shell.until("publish --as w0 new")
    back_up_with_clock(shell, days_ahead)
    go_back_to_the_image(shell)
    shell.start_agents(*shell.agents)
    assert shell.until("fetch w0") == "old"
    if moves:
        # Only a clock says that this version is from before the move.
        assert restore(shell, "saved.jsonl", 4) == {"w0": "failed"}
        assert fetch(shell, "w0") == b"old"
    if days_ahead:
        assert restore(shell, "saved.jsonl --unchecked --replace", 4) == {"w0": "failed"}
        assert fetch(shell, "w0") == b"old"
    else:
        assert restore(shell, "saved.jsonl" + " --replace" * moves) == {"w0": "restored"}
        assert fetch(shell, "w0") == b"new"


def test_lines_with_no_time_go_by_that_of_their_file(shell):
    shell.run("init --machines 2 --workers 1")
    shell.start_agents("m0")
    shell.agents["m0"].wait_for("listening")  # So the stamp below is not ahead of m1's era.
    shell.start_agents("m1")
    shell.until("publish --as w0 old")
    line = shell.json("fetch w0")
    shell.run("fleet move worker w0 --to m1")
    shell.agents["m1"].wait_for("took up")
    # From after the move, to a machine that had booted a second earlier.
    incarnation = int(line["stamp"]["incarnation"]) + (1 << 54) - (100 << 16)
    line["stamp"]["incarnation"], line["hex"] = str(incarnation), b"new".hex()
    saved = shell.folder / "saved"
    saved.write_text(json.dumps(line))
    os.utime(saved, (0, time.time() - 3600))
    assert restore(shell, "saved", 4) == {"w0": "failed"}
    assert b"--replace" not in shell.last.stdout
    assert restore(shell, "saved --unchecked --replace", 4) == {"w0": "failed"}
    saved.touch()
    assert restore(shell, "saved", 4) == {"w0": "failed"}
    assert restore(shell, "saved --unchecked", 4) == {"w0": "failed"}
    assert restore(shell, "saved --unchecked --replace") == {"w0": "restored"}
    assert fetch(shell, "w0") == b"new"


@pytest.mark.parametrize("sign", ["listen", "name"])
def test_a_machine_that_is_listed_by_name_is_not_called_elsewhere_either(shell, sign):
    shell.run("init --machines 5 --workers 6")
    name = socket.gethostname() if sign == "name" else "m5"
    shell.run(f"fleet add machine {name} node.test" + " --listen 127.0.0.1" * (sign == "listen"))
    shell.run(f"fleet move worker w2 --to {name}")
    shell.start_agents("m0", "m1", "m2", "m3", "m4")
    shell.until("snapshot")
    assert restore(shell, f"{FOLDER} --timeout 3s", 4)["w2"] == "failed"


def test_a_run_folder_that_a_machine_has_left_behind_does_not_make_it_local(shell):
    shell.boot("--machines 2 --workers 6")
    shell.agents["m1"].terminate()
    shell.agents["m1"].finish()
    text = (shell.folder / "fleet.toml").read_text()
    run_dir = shell.fleet()["run_dir"]
    (shell.folder / "there.toml").write_text(text.replace(run_dir, run_dir + "/there"))
    shell.agents["m1"] = shell.start("agent -m m1 -f there.toml")
    shell.until("snapshot")
    assert restore(shell, f"{FOLDER} --timeout 50s")["w1"] == "elsewhere"
