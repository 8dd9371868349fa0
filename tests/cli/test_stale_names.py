"""Backups, fetches and edits that go by names which the fleet has since changed."""

import contextlib
import fcntl
import json
import os
import re
import shutil
import signal
import subprocess
import time
from pathlib import Path

import pytest
from conftest import eventually
from test_joining import back_up_and_lose_every_disk, found, join, kill, metric, power_off
from test_restore import back_up, lose_every_disk, restore


def work(shell, machine, names, steps="", code=0):
    line = f"{shell.fleet()['run_dir']}/{machine}/ {names} {steps}"
    return shell.run(line, code, program="joining_worker")


def keep_open(shell, machine, names, steps=""):
    line = f"{shell.fleet()['run_dir']}/{machine}/ {names} stay {steps}"
    process = shell.start(line, program="joining_worker", stdin=subprocess.PIPE)
    process.wait_for("all are open")
    return process


def signal_all(shell, number, *machines):
    for machine in machines:
        shell.agents[machine].send_signal(number)
    # Its other threads run on until the one that takes the signal has had a core.
    for machine in machines if number == signal.SIGSTOP else ():
        os.waitpid(shell.agents[machine].pid, os.WUNTRACED)


def shown(shell, machine="m0"):
    shell.until(f"fleet show -m {machine}")
    return shell.last.stdout.decode()


def save_and_await_listing(shell, machine, name, state):
    work(shell, machine, name, f"save={state}")
    eventually(lambda: f"\n{name} = " in shown(shell))


def return_alone(shell, machine):
    """Its agent starts again, and can hear nothing of what it has missed."""
    others = list(shell.agents)
    signal_all(shell, signal.SIGSTOP, *others)
    shell.start_agents(machine)
    shell.agents[machine].wait_for("listening on")
    return others


def found_five(shell, options):
    found(shell, f"--machines 5 {options}")
    for machine in shell.agents:
        eventually(lambda: metric(shell, machine, "record_life_admitted"))


def test_an_unconfirmed_list_of_workers_is_not_called_whole(shell):
    found_five(shell, "--workers 0")
    kill(shell, "m4")
    work(shell, "m0", "a", "save=precious")
    others = return_alone(shell, "m4")
    assert "workers may be missing" in shell.run("snapshot -m m4 --out saved", 4)
    assert "may have more" in shell.run("fleet show -m m4", 4)
    shell.run("fetch a -m m4", 4)
    signal_all(shell, signal.SIGCONT, *others)
    assert json.loads(shell.until("snapshot -m m4 --json"))["worker"] == "a"
    assert "could not make sure" in shell.run("restore saved", None)


def test_a_fetch_goes_by_the_present_worker_of_a_name(shell):
    found_five(shell, "--workers 0")
    work(shell, "m0", "a", "save=old")
    shell.until("fetch a -m m4")
    kill(shell, "m4")
    work(shell, "m0", "a", "retire")
    work(shell, "m0", "a", "save=precious")
    others = return_alone(shell, "m4")
    fetch = shell.start("fetch a -m m4")
    time.sleep(0.5)
    signal_all(shell, signal.SIGCONT, *others)
    assert fetch.finish() in (4, 5) or fetch.text() == "precious"
    assert shell.until("fetch a -m m4") == "precious"


def test_a_backup_replaces_nothing_of_a_later_worker_of_that_name(shell):
    found(shell, "--machines 3 --workers 0")
    work(shell, "m1", "a")
    work(shell, "m2", "a", "take_over")
    work(shell, "m0", "a", "take_over save=old")
    shell.until("snapshot")
    back_up(shell)
    work(shell, "m0", "a", "retire")
    work(shell, "m0", "a", "save=newer")
    assert restore(shell, "saved.jsonl") == {"a": "kept"}
    assert restore(shell, "saved.jsonl --unchecked --replace") == {"a": "kept"}
    assert shell.until("fetch a") == "newer"


@pytest.mark.parametrize("saved", ["saved", "saved.jsonl"])
def test_a_worker_that_a_new_fleet_has_removed_joins_again_to_be_restored(shell, saved):
    found(shell, "--machines 3 --workers 1 --remove-after 5s")
    keeper = keep_open(shell, "m0", "a", "save=precious")
    shell.until("snapshot")
    back_up(shell)
    text = shown(shell)
    keeper.kill()
    for machine in ("m0", "m1", "m2"):
        power_off(shell, machine, loses_disk=True)
    (shell.folder / "fleet.toml").write_text(text)
    shell.start_agents("m0", "m1", "m2")
    eventually(lambda: "\na = " not in shown(shell))
    assert restore(shell, saved) == {"a": "restored"}
    assert shell.until("fetch a") == "precious"
    assert restore(shell, saved) == {"a": "kept"}


def test_a_worker_that_has_retired_since_is_named_and_the_rest_is_restored(shell):
    found(shell, "--machines 3 --workers 1")
    shell.run("publish --as w0 zero")
    work(shell, "m0", "a", "save=precious")
    shell.until("snapshot")
    back_up(shell)
    work(shell, "m0", "a", "retire")
    assert restore(shell, "saved.jsonl", 4) == {"w0": "kept", "a": "failed"}
    assert restore(shell, "saved.jsonl --unchecked --replace") == {"w0": "kept"}
    work(shell, "m0", "a")
    assert restore(shell, "saved.jsonl") == {"w0": "kept", "a": "restored"}
    lines = (shell.folder / "saved.jsonl").read_text()
    (shell.folder / "bad").write_text(lines.replace('"joined"', '"joiner"'))
    assert "checksum" in shell.run("restore bad", 2)


def install(shell, text):
    (shell.folder / "draft.toml").write_text(text)
    (shell.folder / "draft.toml").rename(shell.folder / "fleet.toml")


def retiring(shell, machine):
    """The running fleet's file, with that machine and its workers retired."""
    draft = shell.folder / "draft.toml"
    run_dir = shell.fleet()["run_dir"]
    draft.write_text(shown(shell).replace(run_dir, "/nowhere"))
    shell.run(f"fleet retire machine {machine} --with-workers -f draft.toml")
    return draft.read_text().replace("/nowhere", run_dir)


def check_no_edit_makes_what_was_refused(shell):
    assert "which the running fleet refuses" in shell.run("fleet add worker b --on m0", 3)
    assert "retired" not in shown(shell)
    install(shell, shown(shell))
    shell.run("fleet add worker b --on m0")
    shell.until("publish --as b text")
    assert shell.until("fetch a -m m0") == "precious"


def test_a_file_retires_no_worker_on_a_machine_that_it_has_left(shell):
    found_five(shell, "--workers 1")
    save_and_await_listing(shell, "m4", "a", "old")
    stale = retiring(shell, "m4")
    work(shell, "m0", "a", "take_over save=precious")
    install(shell, stale)
    shell.agents["m0"].wait_for("retires worker a on m4, but it has moved to m0")
    check_no_edit_makes_what_was_refused(shell)


def test_a_retirement_that_was_refused_is_not_made_once_the_worker_is_back(shell):
    found(shell, "--machines 3 --workers 1")
    save_and_await_listing(shell, "m1", "a", "old")
    stale = shown(shell).replace("joined = true", "joined = true, retired = true")
    for machine in "m2", "m1":
        work(shell, machine, "a", "save=precious")
    eventually(lambda: "moves = 2" in shown(shell))
    install(shell, stale)
    shell.agents["m0"].wait_for("retires worker a on m1, but it has moved away and back to m1")
    check_no_edit_makes_what_was_refused(shell)


def verdicts(shell, machine):
    file = shell.folder / f"fleet.state/{machine}/verdicts"
    with contextlib.suppress(FileNotFoundError):
        return file.read_text()
    return ""


def refuse_for_a_ground_that_goes(shell):
    """Leaves a file installed that retires m3 and its worker `a`, and contradicts nothing now."""
    found(shell, "--machines 4 --workers 1")
    save_and_await_listing(shell, "m3", "a", "precious")
    stale = retiring(shell, "m3")
    shell.run("fleet add worker late --on m3")
    for machine in shell.agents:
        eventually(lambda: "\nlate = " in shown(shell, machine))
    (shell.folder / "own.toml").write_text(shown(shell))
    kill(shell, "m1")
    shell.agents["m1"] = shell.start("agent -m m1 -f own.toml")
    install(shell, stale)
    shell.agents["m0"].wait_for("m3 still has workers")
    for machine in "m0", "m2", "m3":
        eventually(lambda: "refused" in verdicts(shell, machine))
    shell.run("fleet move worker late --to m2 -f own.toml")
    for machine in shell.agents:
        eventually(lambda: "moves = 1" in shown(shell, machine))
    return stale


def test_no_restart_or_touch_makes_what_was_refused(shell):
    stale = refuse_for_a_ground_that_goes(shell)
    for _ in range(2):
        kill(shell, "m0")
        shell.start_agents("m0")
        shell.agents["m0"].wait_for("this file has been refused before")
    install(shell, stale)
    shell.agents["m2"].wait_for("this file has been refused before")
    assert "retired" not in shown(shell)
    assert shell.until("fetch a -m m0") == "precious"
    # A file that is up to date asks again.
    install(shell, retiring(shell, "m3"))
    eventually(lambda: "retired" in shown(shell))
    eventually(lambda: "refused" not in verdicts(shell, "m0"))


def test_no_edit_beside_stopped_agents_makes_what_was_refused(shell):
    refuse_for_a_ground_that_goes(shell)
    work(shell, "m0", "c", "save=x")  # That shows that the disks have the record.
    for machine in list(shell.agents):
        power_off(shell, machine)
    shell.run("fleet mark optional w0")
    shell.start_agents("m0")
    eventually(lambda: shell.json("status -m m0", None).get("waiting_for"))
    assert "which the running fleet refuses" in shell.run("fleet mark required w0", 3)
    shell.agents["m1"] = shell.start("agent -m m1 -f own.toml")
    shell.start_agents("m2", "m3")
    shell.agents["m0"].wait_for("only a file that is up to date can retire anything")
    check_no_edit_makes_what_was_refused(shell)


def test_a_new_disk_does_not_make_what_was_refused(shell):
    refuse_for_a_ground_that_goes(shell)
    power_off(shell, "m0", loses_disk=True)
    shell.start_agents("m0")
    shell.agents["m0"].wait_for("only a file that is up to date can retire anything")
    assert "retired" not in shown(shell)
    assert shell.until("fetch a -m m0") == "precious"
    install(shell, retiring(shell, "m3"))
    eventually(lambda: "retired" in shown(shell))


def test_a_retirement_that_was_made_holds_up_no_other_once_its_id_is_reused(shell):
    found(shell, "--machines 4 --workers 1")
    save_and_await_listing(shell, "m1", "job", "old")
    shell.run("fleet retire worker job")

    def has_heir():
        time.sleep(2)  # An id rests before it is reused, and each try takes another meanwhile.
        work(shell, "m1", "heir")
        eventually(lambda: "\nheir = " in shown(shell))
        if "\nheir = { id = 1," in shown(shell):
            return True
        work(shell, "m1", "heir", "retire")
        eventually(lambda: "\nheir = " not in shown(shell))
        return False

    eventually(has_heir)
    for machine in list(shell.agents):
        kill(shell, machine)
    shell.run("fleet retire machine m3")
    shell.run("fleet write-off m3")
    assert "\njob = " in (shell.folder / "fleet.toml").read_text()
    shell.start_agents("m0", "m1", "m2")
    eventually(lambda: "written_off" in shown(shell))


@pytest.mark.parametrize("heir", [None, "job"])
def test_a_file_that_lacks_a_move_retires_nothing_once_that_worker_has_ended(shell, heir):
    found(shell, "--machines 4 --workers 1")
    work(shell, "m3", "job", "save=old")
    save_and_await_listing(shell, "m3", "a", "precious")
    stale = retiring(shell, "m3")
    work(shell, "m0", "job", "retire")
    for machine in shell.agents:
        eventually(lambda: "\njob = " not in shown(shell, machine))
    if heir:
        work(shell, "m0", heir)
    install(shell, stale)
    shell.agents["m0"].wait_for("too old to retire anything: it retires worker job on m3")
    check_no_edit_makes_what_was_refused(shell)


def test_a_worker_that_has_ended_where_the_file_has_it_holds_up_no_retirement(shell):
    found(shell, "--machines 4 --workers 1")
    save_and_await_listing(shell, "m3", "job", "old")
    text = retiring(shell, "m3")
    work(shell, "m3", "job", "retire")
    install(shell, text)
    eventually(lambda: re.search(r"\nm3 = .*retired", shown(shell)))


def test_the_log_names_a_line_that_lacks_the_edits_of_a_joined_worker(shell):
    found(shell, "--machines 3 --workers 1")
    work(shell, "m1", "job", "save=precious")
    line = 'job = { id = 1, machine = "m1", joined = true, retired = true }\n'
    eventually(lambda: "\njob = " in shown(shell))
    install(shell, (shell.folder / "fleet.toml").read_text() + line)
    shell.agents["m0"].wait_for("line about worker job is ignored")
    assert shell.until("fetch job -m m0") == "precious"


def with_the_edits_of(line, old):
    """As if both foundings had drawn the same, as one in 1,024 does."""
    return re.sub(r"edits = \d{6,}", re.search(r"edits = \d+", line)[0], old)


def test_a_file_from_before_the_fleet_was_founded_again_retires_no_namesake(shell):
    def join_and_show():
        work(shell, "m1", "job", "save=precious")
        return eventually(lambda: re.search(r"\njob = .*", shown(shell)))[0]

    found(shell, "--machines 3 --workers 1")
    first_file = shown(shell)
    join_and_show()
    shell.run("fleet retire worker job")
    old_file = (shell.folder / "fleet.toml").read_text()
    back_up_and_lose_every_disk(shell, first_file)
    old_file = with_the_edits_of(join_and_show(), old_file)
    install(shell, old_file + 'b = { id = 9, machine = "m0" }\n')
    shell.until("publish --as b text")
    assert shell.until("fetch job -m m0") == "precious"


def test_a_file_from_before_the_fleet_was_founded_again_retires_no_machine_of_that_name(shell):
    def join_and_show():
        join(shell, "j")
        return eventually(lambda: re.search(r"\nj = .*", shown(shell)))[0]

    found(shell, "--machines 3 --workers 1")
    first_file, first = (shell.folder / "fleet.toml").read_text(), join_and_show()
    retired = first.replace(", witness = true", "").replace(" }", ", retired = true }")
    power_off(shell, "j", loses_disk=True)
    back_up_and_lose_every_disk(shell, first_file)
    retired = with_the_edits_of(join_and_show(), retired)
    old_file = first_file.replace("[machines]", "[machines]" + retired)
    install(shell, old_file + 'b = { id = 9, machine = "m0" }\n')
    shell.until("publish --as b text")
    assert "retired" not in shown(shell)


def test_an_edit_after_a_boot_knows_that_the_fleet_has_a_record(shell):
    found(shell, "--machines 3 --workers 1")
    work(shell, "m0", "job", "save=text")
    for machine in list(shell.agents):
        power_off(shell, machine)
    shell.start_agents("m0")
    eventually(lambda: metric(shell, "m0", "record_entry"))
    assert "any one machine" in shell.run("fleet add worker b --on m1")


def test_an_added_worker_gets_another_id_if_one_that_joins_takes_its_first(shell):
    def is_added(name):
        # So the command goes by a machine that has yet to hear of the one that joins.
        shell.agents["m0"].send_signal(signal.SIGSTOP)
        work(shell, "m1", f"before-{name}")
        adding = shell.start(f"fleet add worker {name} --on m0")
        eventually(lambda: name in shell.fleet()["workers"])
        shell.agents["m0"].send_signal(signal.SIGCONT)
        assert adding.finish() == 0
        if "taken it up" in adding.text():
            return True
        # On a busy host the command may not wait for the agent's verdict.
        install(shell, shown(shell))
        return False

    found_five(shell, "--workers 1")
    name = next(filter(is_added, (f"listed{number}" for number in range(12))))
    shell.until(f"publish --as {name} text")
    shell.run("fleet mark optional w0")


def test_an_edit_of_a_fleet_with_no_record_says_that_it_must_reach_every_machine(shell):
    shell.run("init --machines 5")
    shell.start_agents("m0")
    shell.agents["m0"].wait_for("listening on")
    eventually(lambda: metric(shell, "m0", "record_entry") == 0)
    assert "to every machine" in shell.run("fleet retire machine m4 --with-workers")


def test_a_machine_is_not_safe_to_stop_while_its_retirement_waits(shell):
    found_five(shell, "--workers 1")
    yes = shell.until("status -m m4 --safe-to-stop")
    text = (shell.folder / "fleet.toml").read_text()
    line = next(line for line in text.splitlines() if line.startswith("m4 = "))
    retired = line.replace(", witness = true", "").replace(" }", ", retired = true }")
    (shell.folder / "next.toml").write_text(text.replace(line, retired))
    assert "not yet taken up" in shell.run("status -m m4 --safe-to-stop -f next.toml", 1)
    assert "It is not retired" in yes


def test_a_machine_with_no_room_for_one_worker_follows_the_others(shell):
    shell.run("init --machines 3 --workers 1 --max-message-bytes 1KiB --agent-memory 1GiB")
    file = shell.folder / "fleet.toml"
    (shell.folder / "small.toml").write_text(file.read_text().replace('"1 GiB"', '"40 MiB"'))
    shell.agents["m0"] = shell.start("agent -m m0 -f small.toml")
    shell.start_agents("m1", "m2")
    shell.wait_until_founded()
    work(shell, "m1", "a", "save=old")
    shell.until("fetch a -m m0")
    shutil.copy(file, shell.folder / "draft.toml")
    with (shell.folder / "draft.toml").open("a") as draft:
        draft.write('late = { id = 30000, machine = "m1" }\n')
    (shell.folder / "draft.toml").rename(file)
    shell.agents["m0"].wait_for("until there is room")
    work(shell, "m1", "a", "retire")
    work(shell, "m1", "a", "save=precious")
    assert shell.until("fetch a -m m0") == "precious"
    assert "no room" in shell.run("fetch late -m m0", 4)
    shell.until("status -m m0 --safe-to-stop")


def test_a_file_does_not_pass_for_listing_a_worker_that_has_joined(shell):
    found(shell, "--machines 3 --workers 1")
    work(shell, "m0", "a", "save=precious")
    file, draft = shell.folder / "fleet.toml", shell.folder / "draft.toml"
    draft.write_text(file.read_text() + 'a = { id = 1, machine = "m0" }\n')
    draft.rename(file)
    shell.agents["m0"].wait_for("worker a has joined by itself")


def test_a_restore_by_unconfirmed_names_does_not_succeed(shell):
    found_five(shell, "--workers 1")
    shell.run("publish --as w0 precious")
    shell.until("snapshot")
    back_up(shell)
    kill(shell, "m4")
    shell.run("fleet move worker w0 --to m4")
    return_alone(shell, "m4")
    assert "may have other workers" in shell.run("restore saved.jsonl -m m4 --timeout 8s", 4)


def test_an_id_of_another_lineage_does_not_show_whose_a_backup_is(shell):
    found(shell, "--machines 3 --workers 0")
    work(shell, "m1", "a")
    work(shell, "m0", "a", "take_over save=old")
    shell.until("snapshot")
    back_up(shell)
    lose_every_disk(shell)
    work(shell, "m0", "a")
    assert restore(shell, "saved.jsonl") == {"a": "restored"}
    work(shell, "m0", "a", "save=newer")
    assert restore(shell, "saved.jsonl --unchecked --replace") == {"a": "kept"}
    assert shell.until("fetch a") == "newer"


def test_a_backup_replaces_the_older_version_that_a_recovery_brings_back(shell):
    found(shell, "--machines 4 --workers 0")
    work(shell, "m0", "a", "save=monday")
    keeper = eventually(lambda: [m for m in ("m1", "m2", "m3") if metric(shell, m, "copies_kept")])[
        0
    ]
    shell.until(f"status -m {keeper} --safe-to-stop")
    shell.agents[keeper].terminate()
    shell.agents[keeper].finish()
    power_off(shell, keeper)
    work(shell, "m0", "a", "save=tuesday")
    shell.until("snapshot")
    back_up(shell)
    rest = list(shell.agents)
    for machine in rest:
        power_off(shell, machine, loses_disk=True)
    shell.start_agents(keeper)
    shell.until(f"fleet recover -m {keeper}")
    shell.start_agents(*rest)
    assert shell.until("fetch a -m m0") == "monday"
    assert restore(shell, "saved.jsonl --timeout 50s") == {"a": "restored"}
    assert shell.until("fetch a") == "tuesday"


def test_an_empty_disk_does_not_show_its_file_as_the_running_fleet(shell):
    found_five(shell, "--workers 0")
    power_off(shell, "m4", loses_disk=True)
    return_alone(shell, "m4")
    shell.run("fleet show -m m4", 4)


def test_a_worker_that_retires_as_a_snapshot_begins_does_not_fail_it(shell):
    shell.boot("--machines 1 --workers 1")
    job, agent = keep_open(shell, "m0", "job", "retire"), shell.agents["m0"]
    agent.send_signal(signal.SIGSTOP)
    os.waitpid(agent.pid, os.WUNTRACED)
    snapshot = shell.start("snapshot --timeout 50s")
    maps = Path(f"/proc/{snapshot.pid}/maps")
    eventually(lambda: "/m0/state" in maps.read_text())
    # Once its agent has answered, it opens the names again. A lease on a copy holds it up there.
    names = Path(re.search(r"/\S+\.names", maps.read_text())[0])
    original = names.rename(names.with_name("original"))
    shutil.copy(original, names)
    with names.open() as copy:
        fcntl.fcntl(copy, fcntl.F_SETSIG, signal.SIGURG)
        fcntl.fcntl(copy, fcntl.F_SETLEASE, fcntl.F_WRLCK)
        agent.send_signal(signal.SIGCONT)
        eventually(lambda: fcntl.fcntl(copy, fcntl.F_GETLEASE) != fcntl.F_WRLCK)
        original.rename(names)
        job.stdin.close()
        assert job.finish() == 0
        eventually(lambda: "job" not in shell.run("members"))
    assert snapshot.finish() == 0
    assert "w0" in snapshot.text() and "job" not in snapshot.text()
