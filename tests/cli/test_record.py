"""The fleet record on real agents and disks."""

import re
import shutil

from conftest import eventually


def metrics(shell, machine):
    return shell.json(f"status -m {machine}", None).get("metrics", {})


def settled_entry(shell, above=0):
    def probe():
        seen = [metrics(shell, machine) for machine in shell.agents]
        entries = {one.get("record_life_admitted") and one["record_entry"] for one in seen}
        entry = entries.pop()
        return not entries and entry and entry > above and entry

    return eventually(probe)


def record_of(shell, machine):
    return shell.folder / "fleet.state" / machine / "record"


def kill(shell, *machines):
    for machine in machines:
        agent = shell.agents.pop(machine)
        agent.kill()
        agent.wait()


def test_a_damaged_or_older_file_begins_a_life_that_the_others_admit(shell):
    shell.boot("--machines 3")
    entry = settled_entry(shell)
    file = record_of(shell, "m1")
    older = file.read_bytes()
    for contents in (b"no record", older):
        kill(shell, "m1")
        file.write_bytes(contents)
        shell.start_agents("m1")
        entry = settled_entry(shell, above=entry)
        assert ("damaged" in shell.agents["m1"].err.read_text()) == (contents != older)


def test_a_witness_writes_its_file_again_before_it_votes(shell):
    shell.boot("--machines 2")
    entry = settled_entry(shell)
    kill(shell, "m1")
    for machine in ("m0", "m1"):
        record_of(shell, machine).unlink()
    shell.start_agents("m1")
    settled_entry(shell, above=entry)
    assert record_of(shell, "m0").read_bytes().startswith(b"HRSYRECD")


def test_the_record_outlasts_every_run_folder(shell):
    shell.boot("--machines 3")
    entry = settled_entry(shell)
    for _ in range(3):
        kill(shell, "m0", "m1", "m2")
        shutil.rmtree(f"/dev/shm/hearsay-{shell.fleet()['id']}")
        shell.start_agents("m0", "m1", "m2")
        entry = settled_entry(shell, above=entry)


def test_messages_and_restarts_go_on_while_the_record_cannot_change(shell):
    shell.boot("--machines 5 --workers 5")
    settled_entry(shell)
    kill(shell, "m1", "m2", "m3", "m4")
    shell.start_agents("m1")
    eventually(lambda: metrics(shell, "m1").get("record_witnesses_in_doubt") == 3)
    assert metrics(shell, "m1")["record_can_change"] == 0
    listener = shell.listener("w1")
    shell.run("send --as w0 --to w1", stdin=b"hello\n")
    listener.wait_for("hello")


def test_retired_witnesses_are_safe_to_stop_only_once_they_are_unseated(shell):
    shell.boot("--machines 8 --workers 1")
    settled_entry(shell)
    leaving = ["m2", "m3", "m4"]
    file = shell.folder / "fleet.toml"
    text, count = re.subn(
        r"(?m)^(m[234] = .*)witness = true", r"\1retired = true", file.read_text()
    )
    assert count == len(leaving)
    file.with_suffix(".new").write_text(text)
    file.with_suffix(".new").rename(file)
    for machine in leaving:
        shell.until(f"status -m {machine} --safe-to-stop")
        assert metrics(shell, machine)["record_seated"] == 0
        kill(shell, machine)


def test_the_last_of_three_boots_once_its_file_writes_off_the_others(shell):
    shell.boot("--machines 3 --workers 1")
    shell.run("publish --as w0 saved --timeout 60s")
    kill(shell, "m0", "m1", "m2")
    shutil.rmtree(shell.fleet()["run_dir"])
    shell.start_agents("m0")
    for machine in ("m1", "m2"):
        shell.run(f"fleet retire machine {machine}")
        shell.run(f"fleet write-off {machine}")
    assert shell.until("fetch w0 -m m0") == "saved"


def test_a_small_file_and_an_empty_disk_found_a_fleet_only_by_the_operators_word(shell):
    shell.boot("--machines 1 --workers 2")
    shell.run("publish --as w0 saved --timeout 60s")
    kill(shell, "m0")
    shutil.rmtree(shell.fleet()["run_dir"])
    shutil.rmtree(shell.folder / "fleet.state")
    shell.start_agents("m0")
    log = shell.agents["m0"].err
    eventually(lambda: "recover" in log.read_text() or metrics(shell, "m0").get("record_entry"))
    assert "fleet recover" in shell.run("fetch w0 -m m0 --timeout 1s", 4)
    listener = shell.listener("w1")
    shell.run("send --as w0 --to w1", stdin=b"hello\n")
    listener.wait_for("hello")
    assert "Founded" in shell.run("fleet recover")
    shell.run("publish --as w0 again --timeout 60s")


def test_the_mark_of_a_small_fleet_outlasts_a_boot_before_its_first_start(shell):
    shell.run("init --machines 1")
    (mark,) = (shell.folder / "fleet.state").iterdir()
    mark = mark.rename(mark.with_name(".new-m0-1"))
    shell.start_agents("m0")
    shell.wait_until_founded()
    eventually(lambda: not mark.exists())
