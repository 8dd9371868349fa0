"""The commands that need no agent."""

import os
import re
import shutil
import socket

import pytest
from conftest import BIN


def test_every_command_has_help_and_bad_usage_exits_with_2(shell):
    commands = re.findall(r"^  ([a-z]+)  ", shell.run("--help"), re.MULTILINE)
    assert {"init", "agent", "up", "status", "send", "why", "demo", "dashboard"} <= set(commands)
    for command in commands:
        assert "Usage:" in shell.run(f"{command} --help")
        assert "hearsay: " in shell.run(f"{command} --no-such-option", 2)
    assert "Usage:" in shell.run("", 2)
    assert "Usage: hearsay fleet add" in shell.run("fleet add", 2)
    assert "stauts" in shell.run("stauts", 2)


def test_init_help_gives_no_setting_a_default_that_it_lacks(shell):
    text = " ".join(shell.run("init --help").split())
    assert "unreachable receiver (5 s)" in text
    assert "by default for ever --joinable" in text


def test_init_writes_a_private_key_and_explicit_witnesses_once(shell):
    made = shell.json("init --machines 7 --workers 9 --delivery-timeout 1.5s --state-dir disk")
    fleet = shell.fleet()
    assert made["state_dir"] == str(shell.folder / "disk")
    assert fleet["settings"] == {"delivery_timeout": "1500 ms"}
    assert sum("witness" in machine for machine in fleet["machines"].values()) == 5
    assert fleet["workers"]["w8"] == {"id": 8, "machine": "m1"}
    assert (shell.folder / "fleet.key").stat().st_mode & 0o777 == 0o600
    assert "already exists" in shell.run("init", 2)
    assert shell.fleet() == fleet


def test_init_reads_a_host_list_saved_on_windows(shell):
    hosts = b"\xef\xbb\xbfA.test zone=x \r\n\r\n# spare\r192.0.2.1:9\tname=b\r\n2001:db8::1\r\n"
    shell.run("init --hosts - --metrics-port 81 --worker 'in.1, out'", stdin=hosts)
    fields = ["name", "address", "listen", "metrics", "zone", "workers"]
    assert [[row[key] for key in fields] for row in shell.json("fleet check")["machines"]] == [
        ["a.test", "a.test:7400", "[::]:7400", "[::]:81", "x", ["in.1"]],
        ["b", "192.0.2.1:9", "192.0.2.1:9", "192.0.2.1:81", "", ["out"]],
        ["m2", "[2001:db8::1]:7400", "[2001:db8::1]:7400", "[2001:db8::1]:81", "", []],
    ]
    assert "not on loopback" in shell.run("up", 2)


@pytest.mark.parametrize(
    "options, stdin, words",
    [
        ("--machines 0", b"", "1 to 8192 machines"),
        ("--workers -1", b"", "not a whole number"),
        ("--worker a,a", b"", "given twice"),
        ("--worker a/b", b"", "not a valid name"),
        ("--port 8000", b"", "--port is for --hosts"),
        ("--key-file ./fleet.toml", b"", "would both be fleet.toml"),
        ("--agent-memory 16MiB --workers 1", b"", "with 1 worker on m0"),
        ("--worker-memory 32", b"", "not a size"),
        ("--max-message-bytes 8MiB", b"", "needs a worker_memory"),
        ("--workers 60 --agent-memory 16MiB", b"", "60 workers on m0, agent_memory is 16 MiB"),
        ("--hosts -", b"# nothing\n", "lists no host"),
        ("--hosts -", b"a\n\nA:7400\n", ':3: "a:7400" is already taken on line 1'),
        ("--hosts -", b"a b\n", ':1: unexpected "b"'),
        ("--hosts -", b"a\n192.0.2.256\n", ':2: "192.0.2.256" is not a valid address'),
    ],
)
def test_init_refuses_bad_input_and_writes_nothing(shell, options, stdin, words):
    assert words in shell.run("init " + options, None, stdin)
    assert shell.last.returncode in (2, 3)
    assert list(shell.folder.iterdir()) == []


def test_a_broken_fleet_file_is_reported_with_its_line(shell):
    assert "cannot read fleet.toml" in shell.run("status", 3)
    assert b"a machine that joins" in shell.last.stderr
    shell.run("init")
    file = shell.folder / "fleet.toml"
    file.write_text(file.read_text() + 'w2 = { id = 1, machine = "m0" }\n')
    line = len(file.read_text().splitlines())
    for command in ["agent", "up", "fleet check", "fleet retire worker w0", "key add"]:
        assert f'fleet.toml:{line}: worker "w2": id: already taken' in shell.run(command, 3)
    file.write_text('format = 1\nid = "xyz"\n')
    assert "fleet.toml:2: id: expected" in shell.run("silent", 3)


def test_an_agent_does_not_guess_its_machine(shell):
    assert socket.gethostname() not in ("left", "right")
    shell.run("init --host '127.0.0.1:1 name=left' --host '127.0.0.1:2 name=right'")
    assert "give --machine" in shell.run("agent", 2)


def test_edits_keep_comments_and_are_valid_successors(shell):
    shell.run("init --machines 2 --workers 3")
    file = shell.folder / "fleet.toml"
    file.write_text(file.read_text().replace('"m1" }', '"m1" }  # the slow one'))
    (shell.folder / "before.toml").write_text(file.read_text())
    for line in [
        "add machine extra 192.0.2.9 --zone z",
        "move machine extra 192.0.2.10:5",
        "add worker a b --on extra",
        "move worker w1 --to extra",
        "retire worker w0",
        "add witness extra",
        "retire witness m0",
        "retire machine m0 --with-workers",
        "write-off m0",
    ]:
        shutil.copy(file, shell.folder / "last.toml")
        shell.run("fleet " + line)
        shell.run("fleet check --after last.toml")
        shell.run("fleet check --after before.toml")
    machines = shell.fleet()["machines"]
    assert [name for name in machines if machines[name].get("written_off")] == ["m0"]
    assert 'w1 = { id = 1, machine = "extra", moves = 1 }  # the slow one' in file.read_text()
    first, extra = shell.json("fleet check")["machines"]
    assert (first["name"], first["workers"]) == ("m1", [])
    assert (extra["address"], extra["zone"], extra["witness"]) == ("192.0.2.10:5", "z", True)
    assert extra["workers"] == ["w1", "a", "b"]
    assert "cannot come back" in shell.run("fleet check -f before.toml --after fleet.toml", 3)


def test_a_machine_can_move_to_a_free_local_port(shell):
    shell.run("init --host 192.0.2.1")
    shell.run("fleet move machine m0 local")
    assert shell.fleet()["machines"]["m0"]["address"].startswith("127.0.0.1:")


def test_a_mistyped_argument_is_not_blamed_on_the_fleet_file(shell):
    shell.run("init --worker 'a b'", 2)
    shell.run("init")
    shell.run("fleet add worker a,b --on m0", 2)
    shell.run("fleet add machine m1 192.0.2.256", 2)


def test_refused_edits_change_nothing(shell):
    shell.run("init")
    shell.run("fleet add machine m1 192.0.2.1")
    shell.run("fleet add worker w2 --on m1")
    shell.run("fleet retire worker w1")
    before = shell.fleet()
    for line, words in [
        ("add worker fine w1 --on m0", "names are not reused"),
        ("add worker x --on m9", 'no machine named "m9"'),
        ("add machine m2 192.0.2.1", "already taken"),
        ("write-off m1", "no retired machine"),
        ("move worker w0 --to m0", "already on m0"),
        ("move worker w1 --to m1", "is retired"),
        ("retire machine m1", "still has 1 worker"),
        ("retire witness m0", "the only witness"),
    ]:
        assert words in shell.run("fleet " + line, 2)
        assert shell.fleet() == before


def test_a_file_in_another_layout_is_rewritten_and_kept(shell):
    shell.run("init --workers 0")
    file = shell.folder / "fleet.toml"
    file.write_text(file.read_text() + '[workers.a]  # mine\nid = 0\nmachine = "m0"\n')
    assert "fleet.toml.old" in shell.run("fleet retire worker a")
    assert shell.fleet()["workers"]["a"]["retired"]
    assert "# mine" in (shell.folder / "fleet.toml.old").read_text()


def test_edits_at_the_same_time_are_all_kept(shell):
    shell.run("init --workers 0")
    edits = [shell.start(f"fleet add worker w{index} --on m0") for index in range(12)]
    assert [edit.finish() for edit in edits] == [0] * 12
    assert sorted(entry["id"] for entry in shell.fleet()["workers"].values()) == list(range(12))


def test_key_rotation_takes_its_steps_in_order(shell):
    def keys():
        return re.findall("^[0-9a-f]{64}$", (shell.folder / "fleet.key").read_text(), re.MULTILINE)

    shell.run("init")
    [old] = keys()
    shell.run("key add")
    shell.run("key drop --abandon")
    assert keys() == [old]
    for step, out_of_order, expected in [
        ("add", ["promote", "drop"], ["old", "new"]),
        ("promote", ["add", "drop"], ["new", "old"]),
        ("drop", ["add", "promote", "drop --abandon"], ["new"]),
    ]:
        for wrong in out_of_order:
            shell.run("key " + wrong, 2)
        shell.run("key " + step)
        assert ["old" if key == old else "new" for key in keys()] == expected


@pytest.mark.skipif(os.geteuid() != 0, reason="it mounts a private /etc")
def test_the_packaged_fleet_file_is_found_but_never_replaced(shell):
    shell.run("init -f etc/hearsay/fleet.toml --worker packaged")

    def with_etc(line):
        script = f"mount --bind etc /etc && {BIN}/hearsay {line}"
        return shell.run(f"--mount sh -c '{script}'", program=shutil.which("unshare"))

    assert "packaged" in with_etc("fleet check")
    with_etc("init --worker nearby")
    assert "nearby" in with_etc("fleet check")
