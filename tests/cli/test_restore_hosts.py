"""`restore` leaves a worker to another host only if that is where it lives."""

import contextlib
import json
import os
import re
import shutil
import time
from pathlib import Path

import tomllib
from conftest import Background, Shell, eventually
from test_joining import back_up_and_lose_every_disk, found, join, leave
from test_stale_names import work

BACKUP = Path(__file__).parent / "released/0.3.0/snapshot.jsonl"


def results_of(process: Background) -> dict[str, str]:
    return {line["worker"]: line["result"] for line in map(json.loads, process.text().splitlines())}


def hide_machines(shell: Shell) -> None:
    """Writes aliases.toml, by which no machine seems to be on this host until it runs."""
    text = (shell.folder / "fleet.toml").read_text()
    (shell.folder / "aliases.toml").write_text(re.sub(r"127.0.0.1:(\d+)", r"a\1.test:\1", text))


def start_agent_as_of_another_host(shell: Shell, machine: str) -> None:
    run_dir = shell.fleet()["run_dir"]
    text = (shell.folder / "fleet.toml").read_text().replace(run_dir, run_dir + "/there")
    (shell.folder / "there.toml").write_text(text)
    shell.agents[machine] = shell.start(f"agent -m {machine} -f there.toml")


def test_the_first_agent_of_a_host_is_waited_for(shell: Shell) -> None:
    shell.run("init --machines 1 --workers 6")
    hide_machines(shell)
    restore = shell.start(f"restore {BACKUP} -f aliases.toml --timeout 50s --json")
    time.sleep(1)
    shell.start_agents("m0")
    assert restore.finish() == 0 and set(results_of(restore).values()) == {"restored"}


def test_an_agent_that_starts_while_the_backup_is_read_is_of_this_host(shell: Shell) -> None:
    shell.run("init --machines 5 --workers 6")
    hide_machines(shell)
    shell.start_agents("m0", "m1", "m2", "m3")
    shell.wait_until_all_heard()
    os.mkfifo(shell.folder / "pipe")
    restore = shell.start("restore pipe -f aliases.toml --json")
    with (shell.folder / "pipe").open("wb") as pipe:
        shell.start_agents("m4")
        shell.wait_until_all_heard()
        pipe.write(BACKUP.read_bytes())
    assert restore.finish() == 4 and results_of(restore)["w4"] == "failed"


def test_a_machine_that_is_still_heard_after_its_stop_is_waited_for(shell: Shell) -> None:
    shell.boot("--machines 5 --workers 6")
    shell.until("snapshot")
    shell.agents["m4"].kill()
    shell.agents["m4"].wait()
    shutil.rmtree(Path(shell.fleet()["run_dir"]) / "m4")
    restore = shell.start(f"restore {BACKUP} --timeout 50s --json")
    time.sleep(0.3)
    shell.start_agents("m4")
    assert restore.finish() == 0 and results_of(restore)["w4"] == "restored"


def test_a_moved_worker_is_not_left_to_a_host_that_cannot_open_it_yet(shell: Shell) -> None:
    shell.run("init --machines 3 --workers 6")
    shell.start_agents("m0", "m2")
    eventually(Path(shell.fleet()["run_dir"]).exists)
    start_agent_as_of_another_host(shell, "m1")
    shell.until("snapshot")
    for line in "status -m m2", "status -m m1 -f there.toml":
        eventually(lambda: shell.json(line, None)["metrics"]["record_life_admitted"])
    shell.agents["m0"].kill()
    shell.run("fleet move worker w0 --to m1")
    shell.agents["m2"].wait_for("took up")
    restore = shell.start(f"restore {BACKUP} -m m2 --timeout 3s --json")
    assert restore.finish() != 0 and results_of(restore)["w0"] == "failed"

    shell.start_agents("m0")
    restore = shell.start(f"restore {BACKUP} -m m2 --timeout 50s --json")
    assert restore.finish() == 0 and results_of(restore)["w0"] == "elsewhere"


def test_a_second_machine_that_leaves_no_sign_here_is_not_called_elsewhere(shell: Shell) -> None:
    shell.run("init --machines 6 --workers 6")
    shell.run("fleet move worker w4 --to m5")
    hide_machines(shell)
    shell.start_agents("m0", "m1", "m2", "m3", "m4")
    shell.until("snapshot")
    restore = shell.start(f"restore {BACKUP} -f aliases.toml --timeout 3s --json")
    assert restore.finish() == 4 and results_of(restore)["w4"] == "failed"

    restore = shell.start(f"restore {BACKUP} -f aliases.toml --timeout 50s --json")
    time.sleep(1)
    shell.start_agents("m5")
    assert restore.finish() == 0 and results_of(restore)["w4"] == "restored"


def test_a_named_machine_that_is_heard_only_later_is_left_to_its_host(shell: Shell) -> None:
    shell.run("init --machines 3 --workers 6")
    hide_machines(shell)
    restore = shell.start(f"restore {BACKUP} -f aliases.toml --timeout 50s --json")
    time.sleep(1)
    shell.start_agents("m0", "m2")
    eventually(Path(shell.fleet()["run_dir"]).exists)
    start_agent_as_of_another_host(shell, "m1")
    assert restore.finish() == 0 and results_of(restore)["w1"] == "elsewhere"
    # The proof of that takes longer than this timeout.
    restore = shell.start(f"restore {BACKUP} -f aliases.toml --timeout 2s --json")
    restore.finish()
    assert results_of(restore)["w1"] == "elsewhere"


def test_a_machine_that_joined_on_this_host_is_not_called_elsewhere(shell: Shell) -> None:
    found(shell, "--machines 3 --workers 6")
    member, name = shell.fleet()["machines"]["m0"]["address"], "of-" + shell.fleet()["id"]
    joiner = shell.start(f"agent --join {member} -m {name}")
    try:
        shell.until(f"status -m {name}")
        shell.until(f"fleet move worker w1 --to {name}")
        eventually(lambda: f'machine = "{name}"' in shell.run("fleet show"))
        restore = shell.start(f"restore {BACKUP} --timeout 50s --json")
        assert restore.finish() == 4 and results_of(restore)["w1"] == "failed"
        shell.run(f"restore {BACKUP} --timeout 50s -m {name} -f fleet.state/{name}/fleet.toml")
        shell.run("fetch w1")
    finally:
        joiner.kill()
        joiner.wait()
        shutil.rmtree(f"/dev/shm/hearsay/{name}", ignore_errors=True)
        with contextlib.suppress(OSError):
            Path("/dev/shm/hearsay").rmdir()


def test_workers_whose_machines_have_left_take_no_room_where_they_are_restored(
    shell: Shell,
) -> None:
    found(shell, "--machines 3 --workers 0 --agent-memory 96MiB")
    names = {machine: [f"{machine}{number}" for number in range(4)] for machine in "abc"}
    for machine, workers in names.items():
        join(shell, machine)
        work(shell, machine, ",".join(workers), f"save=on-{machine}")
        leave(shell, machine)
    back_up_and_lose_every_disk(shell)
    for result in ("restored", "kept"):
        assert shell.run("restore saved --timeout 50s").count(f" {result} ") == 12
    for machine, workers in names.items():
        assert {shell.run(f"fetch {worker} -m m1") for worker in workers} == {f"on-{machine}"}
    work(shell, "m0", "fresh,a0", "save=later")
    work(shell, "m1", "b0", "save=later")


def test_a_machine_that_joins_again_inherits_no_restored_worker_of_another(shell: Shell) -> None:
    found(shell, "--machines 3 --workers 0")
    join(shell, "a")
    work(shell, "a", "own", "save=own")
    leave(shell, "a")
    older_file = shell.run("fleet show -m m0")
    work(shell, "m1", "later0,later1", "save=later")
    back_up_and_lose_every_disk(shell, older_file)
    assert shell.run("restore saved --timeout 50s").count(" restored ") == 3
    assert not shell.last.stderr
    shutil.rmtree(shell.folder / "fleet.state/a")
    join(shell, "a")
    shell.until("fleet show -m m0")
    shown = tomllib.loads(shell.last.stdout.decode())
    homes = {name: worker["machine"] for name, worker in shown["workers"].items()}
    assert homes == {"own": "a", "later0": "restored_workers", "later1": "restored_workers"}

    # That entry holds nothing up, and founds a fleet too.
    leave(shell, "a")
    back_up_and_lose_every_disk(shell)
    assert shell.run("restore saved --timeout 50s").count(" restored ") == 3
    work(shell, "m2", "later0")
    assert shell.run("fetch later0 -m m2") == shell.run("fetch later1 -m m2") == "later"


def test_workers_that_the_fleet_has_lost_take_no_room_though_no_machine_has_left(
    shell: Shell,
) -> None:
    shell.boot("--machines 3 --workers 0 --agent-memory 96MiB")
    first_file = (shell.folder / "fleet.toml").read_text()
    names = {m: ",".join(f"{m}-{number}" for number in range(4)) for m in shell.agents}
    for machine, workers in names.items():
        work(shell, machine, workers, "save=text")
    back_up_and_lose_every_disk(shell, first_file)
    assert shell.run("restore saved --timeout 50s").count(" restored ") == 12
    shell.run("fleet add machine m3 local")
    shell.start_agents("m3")
    shell.wait_until_all_heard()
    for machine, workers in names.items():
        work(shell, machine, workers)
    assert shell.run("fetch m1-0 -m m2") == "text"


def test_a_worker_that_retires_while_the_backup_is_read_fails_alone(shell: Shell) -> None:
    found(shell, "--machines 3 --workers 0")
    work(shell, "m0", "first,job,third,fourth", "save=text")
    back_up_and_lose_every_disk(shell)
    os.mkfifo(shell.folder / "pipe")
    restore = shell.start("restore pipe --timeout 50s --json")
    with (shell.folder / "pipe").open("wb") as pipe:
        work(shell, "m0", "job", "retire")
        shell.until("fetch job -m m0", 2)
        pipe.write((shell.folder / "saved").read_bytes())
    assert restore.finish() == 4
    rest = dict.fromkeys(("first", "third", "fourth"), "restored")
    assert results_of(restore) == {"job": "failed", **rest}
