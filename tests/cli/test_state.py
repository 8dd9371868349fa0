"""`publish`, `fetch` and `snapshot`."""

import json
import shutil
from pathlib import Path

from conftest import eventually


def lose(shell, machine):
    shell.agents[machine].kill()
    shell.agents[machine].wait()
    shutil.rmtree(Path(shell.fleet()["run_dir"]) / machine)


def test_a_state_is_fetched_byte_for_byte_after_two_machines_are_lost(shell):
    shell.boot("--machines 3")
    state = bytes(range(256)) * 256
    shell.run("publish --as w0", stdin=state)
    lose(shell, "m0")
    lose(shell, "m1")
    # The others and a clone of m2 could be saving later versions.
    shell.run("fetch w0 -m m2", 4)
    assert shell.last.stdout == state


def test_an_earlier_incarnation_is_fetched_by_name(shell):
    shell.boot("--machines 2")
    first = shell.json("publish --as w0 precious")["stamp"]
    second = shell.json("publish --as w0 ''")["stamp"]
    kept = [second["incarnation"], first["incarnation"]]
    assert shell.json("fetch w0 -m m1")["incarnations"] == kept
    assert shell.run("fetch w0 -m m1") == ""
    assert shell.run(f"fetch w0 -m m1 --incarnation {first['incarnation']}") == "precious"


def test_bad_input_is_refused_and_nothing_published_is_a_no(shell):
    shell.boot("--machines 2")
    assert "max_state_bytes" in shell.run("publish --as w0", 2, bytes(65537))
    assert "w9" in shell.run("fetch w9", 2)
    assert "no published state" in shell.run("fetch w0", 1)


def test_a_publisher_is_told_when_its_copies_cannot_be_made(shell):
    shell.boot("--machines 3")
    lose(shell, "m2")
    assert "copies" in shell.run("publish --as w0 lonely --timeout 2s", 5)
    assert shell.run("fetch w0 -m m1") == "lonely"


def test_a_snapshot_lists_and_saves_every_state(shell):
    shell.boot("--machines 3 --workers 3")
    for name in ["w0", "w2"]:
        shell.run(f"publish --as {name} 'state of {name}'")
    shell.run("snapshot --out saved --json")
    lines = {line["worker"]: line for line in map(json.loads, shell.last.stdout.splitlines())}
    assert bytes.fromhex(lines["w2"]["hex"]) == b"state of w2"
    assert lines["w1"]["stamp"] is None
    saved = {file.name: file.read_text() for file in (shell.folder / "saved").glob("[!.]*")}
    assert saved == {"w0": "state of w0", "w2": "state of w2"}
    assert "not empty" in shell.run("snapshot --out saved", 2)
    eventually(lambda: shell.run("snapshot").splitlines()[1].split()[-2:] == ["m0", "3"])


def test_why_and_freshest_say_where_a_version_is_even_after_its_machine_has_rebooted(shell):
    shell.boot("--machines 3")
    stamp = shell.json("publish --as w0 precious")["stamp"]
    lose(shell, "m0")
    shell.start_agents("m0")
    shell.wait_until_all_heard()
    for command in ["why", "freshest"]:
        eventually(lambda: len(shell.json(f"{command} w0", None)["published"]["machines"]) == 3)
        published = shell.json(f"{command} w0", None)["published"]
        assert (published["stamp"], published["bytes"]) == (stamp, 8)
        text = shell.run(f"{command} w0", None)
        assert f"published state is event {stamp['event']}" in text and "m2" in text
        assert "never" not in text
        assert shell.json(f"{command} w1", None)["published"]["stamp"] is None
    assert stamp["incarnation"] in shell.run("freshest").splitlines()[1]


def test_the_largest_state_that_can_be_configured_is_kept(shell):
    shell.boot("--machines 2 --max-state-bytes 1MiB")
    state = bytes(range(256)) * 4096
    shell.run("publish --as w0", stdin=state)
    lose(shell, "m0")
    shell.run("fetch w0 -m m1", 4)
    assert shell.last.stdout == state


def test_receive_names_third_parties_when_asked(shell):
    shell.boot("--machines 2 --workers 3")
    middle = shell.listener("w0", "--count 1")
    shell.run("send --from w2 --to w0 first")
    assert middle.finish() == 0
    last = shell.listener("w1", "--count 1 --news-about w2 --json")
    shell.run("send --from w0 --to w1 second")
    assert last.finish() == 0
    (entry,) = json.loads(last.text())["news"]["entries"]
    assert (entry["worker"], entry["before"], entry["after"]["event"]) == ("w2", None, 2)


def test_two_plus_signs_are_text(shell):
    shell.boot("--machines 1 --workers 3")
    shell.run("publish --as w0 ++ --timeout 50s", stdin=b"input")
    assert shell.run("fetch w0") == "++"
    receiver = shell.listener("w1", "--count 1 --raw")
    shell.run("send --from w2 ++ --to w1", stdin=b"input")
    assert receiver.finish() == 0 and receiver.text().strip() == "++"
    shell.run("snapshot --out ++")
    assert (shell.folder / "++/w0").read_text() == "++"
