"""Machines that join, leave and are removed, with no fleet file but the founders'."""

import contextlib
import shutil
import signal
import time
from pathlib import Path

import pytest
from conftest import eventually


def metric(shell, asked, name):
    return shell.json(f"status -m {asked}", None).get("metrics", {}).get(name)


def found(shell, options):
    shell.boot(f"{options} --joinable true")
    eventually(lambda: metric(shell, "m0", "record_life_admitted"))


def start_joiner(shell, name, through="", more=""):
    fleet = shell.fleet()
    through = through or fleet["machines"]["m0"]["address"]
    line = f"agent --join {through} -m {name} --run-dir {fleet['run_dir']} {more}"
    shell.agents[name] = shell.start(line)
    return shell.agents[name]


def join(shell, *names, through=""):
    for name in names:
        start_joiner(shell, name, through)
    shell.wait_until_all_heard()


def address_of(shell, name):
    return shell.agents[name].err.read_text().split("listening on ")[1].split()[0]


def machines(shell, asked):
    return shell.json(f"status -m {asked}", None).get("coverage", {}).get("machines")


def leave(shell, name):
    assert "has left" in shell.run(f"leave -m {name}")
    assert shell.agents.pop(name).finish() == 0
    shell.wait_until_all_heard()


def kill(shell, name):
    agent = shell.agents.pop(name)
    agent.kill()
    agent.wait()


def test_a_fleet_grows_from_one_machine_and_shrinks_to_another_with_its_state(shell):
    found(shell, "--machines 1 --workers 1")
    shell.run("publish --as w0", stdin=b"precious")
    join(shell, "a", "b", "c", "d", "e")
    assert "move or retire it first" in shell.run("leave -m m0", 1)
    assert "give --machine" in shell.run("leave", 2)
    shell.run("fleet move worker w0 --to e")
    for name in ("m0", "a", "b", "c", "d"):
        leave(shell, name)
    assert machines(shell, "e") == 1
    assert shell.until(f"fetch w0 -f {shell.fleet()['run_dir']}") == "precious"
    assert "joined = true" in shell.run(f"fleet show -f {shell.fleet()['run_dir']}")
    assert "last machine" in shell.run("leave", 1)
    join(shell, "a", through=address_of(shell, "e"))
    line = f"agent --join {address_of(shell, 'e')} -m m0 --state-dir other"
    assert "not reused" in shell.run(line, 2)


def test_a_joined_machine_restarts_and_boots_without_the_member_that_it_asked(shell):
    found(shell, "--machines 3")
    join(shell, "a", "b")
    kill(shell, "m0")
    for boots in (False, True):
        kill(shell, "a")
        if boots:
            shutil.rmtree(Path(shell.fleet()["run_dir"]) / "a")
        join(shell, "a")


def test_a_joiner_takes_a_memory_bound_of_its_own_and_keeps_it(shell):
    found(shell, "--machines 3")
    line = f"agent --join {shell.fleet()['machines']['m0']['address']} -m a --agent-memory"
    assert "needs a size" in shell.run(f"{line} much", 2)
    assert "the least is" in shell.run(f"{line} 16MiB", None)
    assert machines(shell, "m0") == 3
    for more, size in [("--agent-memory 300MiB", 300), ("", 300), ("--agent-memory 400MiB", 400)]:
        start_joiner(shell, "a", more=more)
        eventually(lambda size=size: metric(shell, "a", "memory_bound_bytes") == size << 20)
        shell.wait_until_all_heard()
        kill(shell, "a")


def test_a_joiner_waits_for_the_fleet_and_founds_none(shell):
    shell.run("init --machines 1 --joinable true")
    start_joiner(shell, "a", more="--short-lived").wait_for("trying to join again")
    assert not (shell.folder / "fleet.state" / "a").exists()
    shell.start_agents("m0")
    shell.wait_until_all_heard()
    assert "short_lived = true" in shell.run("fleet show -m m0")


def test_a_wrong_key_a_name_in_use_and_bad_options_are_refused(shell):
    found(shell, "--machines 2")
    line = f"agent --join {shell.fleet()['machines']['m0']['address']} --state-dir other"
    shell.run("init -f stranger.toml")
    assert "does not share a key" in shell.run(f"{line} -m a --key stranger.key", 3)
    assert "already running" in shell.run(f"{line} -m m1", 6)
    assert "cannot dial" in shell.run(f"{line} -m a --address 0.0.0.0", 2)
    assert "not a valid name" in shell.run(f"{line} -m ../a", 2)
    assert machines(shell, "m0") == 2


def test_a_member_that_has_just_started_gives_no_machines_place_away(shell):
    found(shell, "--machines 5")
    join(shell, "a")
    # So it is unheard for longer than the moment that a running one is.
    shell.agents["a"].send_signal(signal.SIGSTOP)
    kill(shell, "m0")
    member, run_dir = shell.fleet()["machines"]["m0"]["address"], shell.fleet()["run_dir"]
    twin = shell.start(f"agent --join {member} -m a --state-dir twin --run-dir {run_dir}/twin")
    twin.wait_for("trying to join again")
    started = time.monotonic()
    shell.start_agents("m0")
    twin.wait_for("listening on")
    assert time.monotonic() - started >= 3


def test_an_empty_disk_joins_under_the_name_of_a_machine_that_was_just_retired(shell):
    found(shell, "--machines 3")
    join(shell, "a")
    eventually(lambda: metric(shell, "a", "record_seated"))
    power_off(shell, "a", loses_disk=True)
    shell.run("fleet retire machine a")
    eventually(lambda: machines(shell, "m0") == 3)
    start_joiner(shell, "a")
    eventually(lambda: shell.agents["a"].poll() is not None or machines(shell, "m0") == 4)
    assert shell.agents["a"].poll() is None
    shell.wait_until_all_heard()


def test_an_absent_joiner_is_removed_and_joins_again_when_it_wakes(shell):
    found(shell, "--machines 4 --remove-after 5s")
    join(shell, "a")
    shell.agents["a"].send_signal(signal.SIGSTOP)
    eventually(lambda: machines(shell, "m0") == 4)
    eventually(lambda: "\na = " not in shell.run("fleet show -m m0"))
    shell.agents["a"].send_signal(signal.SIGCONT)
    shell.agents["a"].wait_for("has been removed")
    shell.wait_until_all_heard()


def test_a_wide_outage_removes_nobody(shell):
    found(shell, "--machines 4 --remove-after 5s")
    join(shell, "a", "b")
    kill(shell, "a")
    kill(shell, "b")
    time.sleep(8)
    assert machines(shell, "m0") == 6
    start_joiner(shell, "a")
    eventually(lambda: machines(shell, "m0") == 5)
    assert "\na = " in shell.run("fleet show -m m0")


def test_joined_machines_start_again_after_a_power_loss_that_takes_two_disks(shell):
    found(shell, "--machines 1 --workers 1")
    run_dir = Path(shell.fleet()["run_dir"])
    shell.run("publish --as w0", stdin=b"precious")
    join(shell, "a", "b", "c")
    shell.run("fleet move worker w0 --to a")
    leave(shell, "m0")
    addresses = {name: address_of(shell, name) for name in "abc"}
    for name in addresses:
        kill(shell, name)
        shutil.rmtree(run_dir / name)
    for name in "bc":
        shutil.rmtree(shell.folder / "fleet.state" / name)
    start_joiner(shell, "a", addresses["a"], f"--address {addresses['a']}")
    start_joiner(shell, "b", addresses["a"]).wait_for(f"is known at {addresses['b']}")
    kill(shell, "b")
    joiners = [start_joiner(shell, x, addresses["a"], f"--address {addresses[x]}") for x in "bc"]
    # The old b and c could be running behind a cut.
    for joiner in joiners:
        joiner.wait_for("the witnesses have recorded this start")
    shell.until(f"fleet recover -m a -f {run_dir}")
    assert shell.until(f"fetch w0 -m a -f {run_dir}") == "precious"


def test_a_removed_machine_joins_again_though_all_that_it_knew_have_left(shell):
    found(shell, "--machines 3 --workers 1 --remove-after 5s")
    join(shell, "old")
    kill(shell, "old")
    join(shell, "a")
    eventually(lambda: "\nold = " not in shell.run("fleet show -m m0"))
    shell.run("fleet move worker w0 --to a")
    for name in ("m0", "m1", "m2"):
        leave(shell, name)
    start_joiner(shell, "old", address_of(shell, "a")).wait_for("has been removed")
    shell.wait_until_all_heard()
    assert machines(shell, "a") == 2


def test_a_removed_machine_joins_again_though_the_member_that_it_was_given_has_left(shell):
    found(shell, "--machines 4 --workers 1 --remove-after 5s")
    given = shell.fleet()["machines"]["m3"]["address"]
    join(shell, "old", through=given)
    leave(shell, "m3")
    kill(shell, "old")
    eventually(lambda: "\nold = " not in shell.run("fleet show -m m0"))
    start_joiner(shell, "old", given).wait_for("has been removed")
    eventually(lambda: machines(shell, "m0") == 4)
    shell.wait_until_all_heard()


def test_a_fleet_that_has_shrunk_to_two_takes_joiners_after_an_edit(shell):
    shell.boot("--machines 3 --workers 1")
    file = shell.folder / "fleet.toml"
    file.write_text("# Ours.\n" + file.read_text())
    leave(shell, "m2")
    eventually(lambda: "retired" in shell.until("fleet show -m m0"))
    assert "\njoinable = true" in shell.last.stdout.decode()
    shell.run("fleet mark optional w0")
    assert file.read_text().startswith("# Ours.")
    join(shell, "newcomer")


def power_off(shell, name, loses_disk=False):
    kill(shell, name)
    shutil.rmtree(Path(shell.fleet()["run_dir"]) / name)
    if loses_disk:
        shutil.rmtree(shell.folder / "fleet.state" / name)


def back_up_and_lose_every_disk(shell, file=None):
    """Writes `saved`, and founds the fleet again from that file, or from what it shows now."""
    shell.until("snapshot --json -m m0")
    (shell.folder / "saved").write_bytes(shell.last.stdout)
    file = file or shell.run("fleet show -m m0")
    founders = list(shell.agents)
    for name in founders:
        power_off(shell, name, loses_disk=True)
    (shell.folder / "fleet.toml").write_text(file)
    shell.start_agents(*founders)
    shell.wait_until_all_heard()


def test_an_empty_disk_listens_to_machines_that_its_file_lacks(shell):
    found(shell, "--machines 5 --workers 1")
    join(shell, *"abc")
    for name in ("m0", "m1", "m2", "m3", "m4"):
        power_off(shell, name, loses_disk=name == "m0")
    shell.agents["m0"] = shell.start("agent -m m0")
    eventually(lambda: "hears 4 of 8" in shell.run("status -m m0", None))


def first_sure_fetch(shell, line):
    for _ in range(300):
        fetch = shell.start(line)
        if fetch.finish() in (0, 1):
            return fetch.out.read_text()
        time.sleep(0.05)
    return None


def outgrow_founder_and_lose_its_disk(shell, has_backup):
    found(shell, "--machines 1 --workers 1")
    shell.run("publish --as w0", stdin=b"old")
    disk, backup = shell.folder / "fleet.state" / "m0", shell.folder / "backup"
    shell.agents["m0"].send_signal(signal.SIGSTOP)
    shutil.copytree(disk, backup)
    shell.agents["m0"].send_signal(signal.SIGCONT)
    join(shell, *"abcd")
    for name in "abcd":
        eventually(lambda: metric(shell, name, "record_seated"))
    shell.run("publish --as w0", stdin=b"precious")
    power_off(shell, "m0", loses_disk=True)
    if has_backup:
        backup.rename(disk)


@pytest.mark.parametrize("has_backup", [False, True])
def test_a_lone_founder_that_lost_its_disk_founds_nothing_beside_its_fleet(shell, has_backup):
    outgrow_founder_and_lose_its_disk(shell, has_backup)
    time.sleep(7)  # The others now dial it seldom.
    shell.start_agents("m0")
    assert first_sure_fetch(shell, "fetch w0 -m m0") == "precious"


@pytest.mark.parametrize("has_backup", [False, True])
def test_a_lone_founder_that_lost_its_disk_is_not_sure_behind_a_cut(shell, has_backup):
    outgrow_founder_and_lose_its_disk(shell, has_backup)
    for name in "abcd":
        shell.agents[name].send_signal(signal.SIGSTOP)
    shell.start_agents("m0")
    time.sleep(5)  # Longer than it waits to be dialled.
    fetch = shell.start("fetch w0 -m m0 --timeout 3s")
    assert fetch.finish() not in (0, 1)
    assert "fleet recover" in fetch.err.read_text()
    for name in "abcd":
        shell.agents[name].send_signal(signal.SIGCONT)
    assert first_sure_fetch(shell, "fetch w0 -m m0") == "precious"


def test_a_fleet_of_one_takes_joiners_only_once_its_file_says_so(shell):
    shell.boot("--machines 1")
    joiner = start_joiner(shell, "a")
    assert joiner.finish() != 0
    assert "joinable = true" in joiner.err.read_text()
    file = shell.folder / "fleet.toml"
    file.write_text(file.read_text().replace("[settings]", "[settings]\njoinable = true"))
    shell.agents["m0"].wait_for("took up the changed fleet file")
    join(shell, "a")
    assert machines(shell, "m0") == 2


def test_a_machine_that_is_replaced_by_a_join_takes_no_joiners_if_its_fleet_does_not(shell):
    shell.boot("--machines 2")
    addresses = [shell.fleet()["machines"][name]["address"] for name in ("m0", "m1")]
    eventually(lambda: metric(shell, "m1", "record_seated"))
    power_off(shell, "m1", loses_disk=True)
    run_dir = shell.fleet()["run_dir"]
    shell.start(f"agent --join {addresses[0]} -m m1 --address {addresses[1]} --run-dir {run_dir}")
    joiner = shell.start(f"agent --join {addresses[1]} -m a --run-dir {run_dir}")
    joiner.wait_for("lets no new machine join")


@pytest.mark.parametrize("loses_disk", [False, True])
def test_a_joinable_fleet_of_one_goes_on_after_a_boot_by_the_operators_word(shell, loses_disk):
    found(shell, "--machines 1 --workers 1")
    shell.run("publish --as w0", stdin=b"before")
    power_off(shell, "m0", loses_disk)
    shell.start_agents("m0")
    shell.agents["m0"].wait_for("run hearsay fleet recover")
    shell.run("fleet recover")
    assert first_sure_fetch(shell, "fetch w0") == ("" if loses_disk else "before")
    shell.run("publish --as w0", stdin=b"after")


@pytest.mark.parametrize("has_backup", [False, True])
def test_a_lone_founder_that_meets_another_history_is_no_longer_sure(shell, has_backup):
    outgrow_founder_and_lose_its_disk(shell, has_backup)
    file = shell.folder / "fleet.toml"
    file.write_text(file.read_text().replace("joinable = true", ""))
    for name in "abcd":
        shell.agents[name].send_signal(signal.SIGSTOP)
    shell.start_agents("m0")
    if not has_backup:
        shell.until("fleet recover -m m0")
    first_sure_fetch(shell, "fetch w0 -m m0")
    # Until it has made an entry of its own, it has no other history, and just follows the fleet.
    eventually(lambda: metric(shell, "m0", "record_life_admitted"))
    for name in "abcd":
        shell.agents[name].send_signal(signal.SIGCONT)
    shell.agents["m0"].wait_for("another history")
    assert shell.start("fetch w0 -m m0 --timeout 2s").finish() not in (0, 1)


def test_a_fleet_is_founded_again_from_what_fleet_show_printed(shell):
    found(shell, "--machines 3 --workers 1")
    join(shell, "a")
    eventually(lambda: metric(shell, "a", "record_seated"))
    shown, address = shell.run("fleet show -m a"), address_of(shell, "a")
    for name in ("m0", "m1", "m2", "a"):
        power_off(shell, name, loses_disk=True)
    (shell.folder / "fleet.toml").write_text(shown)
    shell.start_agents("m0", "m1", "m2")
    start_joiner(shell, "a", more=f"--address {address}")
    shell.wait_until_all_heard()
    shell.run("publish --as w0", stdin=b"restored")


def test_agents_start_again_by_themselves_after_a_recovery_gives_an_id_away(shell):
    found(shell, "--machines 5")
    eventually(lambda: metric(shell, "m4", "record_life_admitted"))
    last = shell.fleet()["machines"]["m4"]["address"]
    shell.agents["m4"].send_signal(signal.SIGSTOP)
    first = shell.fleet()["machines"]["m0"]["address"]
    start_joiner(shell, "a", f"{first},{last}")
    eventually(lambda: machines(shell, "a") == 6)
    eventually(lambda: metric(shell, "a", "record_life_admitted"))
    others = ["m0", "m1", "m2", "m3", "a"]
    for name in others:
        shell.agents[name].send_signal(signal.SIGSTOP)
    kill(shell, "m4")
    shell.start_agents("m4")
    shell.until("fleet recover -m m4")
    start_joiner(shell, "b", last)
    eventually(lambda: machines(shell, "b") == 6)
    for name in others:
        shell.agents[name].send_signal(signal.SIGCONT)
    shell.agents["m0"].wait_for("must start again")
    shell.agents["a"].wait_for("trying to join again")
    eventually(lambda: machines(shell, "a") == 7)
    shell.wait_until_all_heard()


def test_the_state_of_a_worker_whose_machine_has_left_is_restored(shell):
    found(shell, "--machines 3 --workers 1")
    join(shell, "a")
    shell.run("fleet move worker w0 --to a")
    shell.until("publish --as w0 precious")
    leave(shell, "a")
    back_up_and_lose_every_disk(shell)
    shell.run("restore saved")
    assert shell.run("fetch w0 -m m1") == "precious"


def test_a_joined_machine_is_found_though_the_file_lacks_it(shell):
    found(shell, "--machines 3")
    member, name = shell.fleet()["machines"]["m0"]["address"], "of-" + shell.fleet()["id"]
    joiner = shell.start(f"agent --join {member} -m {name}")
    try:
        assert name in shell.until(f"status -m {name}")
    finally:
        joiner.kill()
        joiner.wait()
        shutil.rmtree(f"/dev/shm/hearsay/{name}", ignore_errors=True)
        with contextlib.suppress(OSError):
            Path("/dev/shm/hearsay").rmdir()


def test_a_joined_machine_that_runs_elsewhere_is_not_called_unknown(shell):
    found(shell, "--machines 3")
    member, far = shell.fleet()["machines"]["m0"]["address"], shell.fleet()["run_dir"] + "/far"
    shell.start(f"agent --join {member} -m a --run-dir {far}")
    eventually(lambda: machines(shell, "m0") == 4)
    assert "ask on its own host" in shell.run("status -m a", 4)
    shell.until(f"status -m a -f {far}")
    assert 'no machine named "b"' in shell.run("status -m b", 2)
