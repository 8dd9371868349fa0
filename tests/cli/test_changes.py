"""`fleet` and `key` on a running fleet, while w0 sends to w1 and must lose nothing."""

import shutil
import subprocess
from pathlib import Path

import pytest
from conftest import eventually


@pytest.fixture
def exchange(shell):
    def send_one():
        count = receiver.text().count("w0: ")
        sender.stdin.write(b"line\n")
        sender.stdin.flush()
        eventually(lambda: receiver.text().count("w0: ") == count + 1)

    shell.boot("--machines 3")
    receiver = shell.listener("w1")
    sender = shell.start("send --from w0 --to w1", stdin=subprocess.PIPE)
    send_one()
    yield send_one
    send_one()
    sender.stdin.close()
    assert sender.finish() == 0, sender.text()


def stop(shell, machine):
    agent = shell.agents.pop(machine)
    agent.terminate()
    assert agent.finish() == 0


def test_a_worker_is_added_moved_and_retired(shell, exchange):
    shell.run("fleet add machine m3 local")
    shell.run("fleet add worker new --on m3")
    shell.start_agents("m3")
    newcomer = shell.listener("new")
    exchange()
    before = int(shell.json("why new")["incarnation"])
    shell.run("fleet move worker new --to m0")
    assert newcomer.finish() == 8
    assert int(shell.json("send --from new --to w1 moved")["incarnation"]) > before
    shell.until("silent", 1)
    shell.run("fleet retire worker new")
    shell.until("silent")


def test_a_witness_is_replaced_and_its_machine_retired(shell, exchange):
    def witnesses():
        machines = shell.json("status -m m0", None)["machines"]
        return [machine["machine"] for machine in machines if machine["witness"]]

    shell.run("fleet add machine m3 local")
    shell.start_agents("m3")
    eventually(lambda: witnesses() == ["m0", "m1", "m2", "m3"])
    exchange()
    shell.run("fleet retire machine m2")
    eventually(lambda: witnesses() == ["m0", "m1", "m3"])
    shell.until("status -m m2 --safe-to-stop")
    stop(shell, "m2")
    shell.wait_until_all_heard()
    shell.until("status -m m0 --safe-to-stop")


def test_a_machine_moves_to_a_host_name(shell, exchange):
    shell.run("init -f spare.toml")
    port = shell.json("fleet check -f spare.toml")["machines"][0]["address"].split(":")[1]
    shell.run(f"fleet move machine m1 localhost:{port} --listen 127.0.0.1")
    stop(shell, "m1")
    shell.start_agents("m1")
    shell.agents["m1"].wait_for(f"listening on 127.0.0.1:{port}")
    shell.wait_until_all_heard()


def test_rotation_shuts_out_a_machine_that_keeps_the_old_key(shell, exchange):
    text = (shell.folder / "fleet.toml").read_text()
    (shell.folder / "old.toml").write_text(text.replace("fleet.key", "old.key"))
    shutil.copy(shell.folder / "fleet.key", shell.folder / "old.key")
    stop(shell, "m2")
    shell.agents["m2"] = shell.start("agent -f old.toml -m m2")
    shell.wait_until_all_heard()

    for count, step in enumerate(["add", "promote", "drop"], 1):
        shell.run("key " + step)
        for log in [shell.agents[machine].err for machine in ["m0", "m1"]]:
            eventually(lambda: log.read_text().count("the key file changed") == count)
        exchange()
    shell.until("status -m m0 --route m2", 1)
    shell.until("status -m m2", 4)

    shutil.copy(shell.folder / "fleet.key", shell.folder / "old.key")
    shell.wait_until_all_heard()


def test_a_machine_takes_all_the_workers_that_the_check_passes(shell, exchange):
    count = 0
    while "too small" not in shell.run(f"fleet add worker more{count} --on m0", None):
        count += 1
    assert count > 20
    shell.listener(f"more{count - 1}")
    exchange()
    stop(shell, "m0")
    shell.start_agents("m0")
    shell.listener("more0")
    run_folder = Path(shell.fleet()["run_dir"]) / "m0"
    assert sum(file.stat().st_blocks for file in run_folder.iterdir()) * 512 <= 256 << 20


def test_a_key_too_deep_for_the_parser_is_refused(shell, exchange):
    file = shell.folder / "fleet.toml"
    good = file.read_text()
    file.write_text("x." * 500_000 + "x = 1\n" + good)
    assert "fleet.toml:1: this key has too many dots" in shell.run("fleet check", 3)
    shell.agents["m0"].wait_for("too many dots")
    exchange()
    file.write_text(good)


def test_optional_workers_are_not_silent_until_they_crash(shell):
    shell.boot("--workers 1")
    shell.run("fleet mark optional w0")
    shell.run("fleet add worker spare --on m0 --optional")
    assert "[w0] [spare]" in shell.run("fleet check")
    eventually(lambda: shell.json("why spare", None).get("optional"))
    shell.until("silent")
    shell.run("receive --as w0 --timeout 1ms", None)
    eventually(lambda: shell.cause("w0") == "closed")
    shell.run("silent --for 1ms")
    shell.run("health")

    shell.listener("spare").kill()
    assert "spare" in shell.until("silent", 1)
    shell.run("fleet mark required w0")
    eventually(lambda: "w0" in shell.run("silent", 1))


def test_a_worker_moves_on_with_its_state_past_what_ten_bits_count(shell):
    shell.run("init --machines 3 --workers 1")
    file = shell.folder / "fleet.toml"
    file.write_text(file.read_text().replace('machine = "m0"', 'machine = "m0", moves = 1022'))
    shell.start_agents("m0", "m1", "m2")
    shell.wait_until_all_heard()
    shell.until("publish --as w0 0")
    for move in range(1, 6):
        shell.run(f"fleet move worker w0 --to m{move % 3}")
        for asked in shell.agents:
            eventually(lambda: f'machine = "m{move % 3}"' in shell.run(f"fleet show -m {asked}"))
        assert shell.until("fetch w0") == str(move - 1)
        shell.until(f"publish --as w0 {move}")
