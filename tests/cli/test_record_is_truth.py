"""After the founding, a file or a start changes only what an operator has changed."""

import shutil
import signal
import time

import pytest
import tomllib
from conftest import eventually
from test_joining import (
    address_of,
    found,
    join,
    kill,
    leave,
    machines,
    metric,
    power_off,
    start_joiner,
)
from test_stale_names import found_five, shown, signal_all, work


def install(shell, text):
    (shell.folder / "draft.toml").write_text(text)
    (shell.folder / "draft.toml").rename(shell.folder / "fleet.toml")


def entry(shell, kind, name):
    return tomllib.loads(shown(shell)).get(kind, {}).get(name, {})


def unheard_for_ms(shell, asked, name):
    seen = shell.json(f"status -m {asked}", None).get("machines", [])
    return next((one["unheard_for_ms"] or 0 for one in seen if one["machine"] == name), 0)


def seated_joiner(shell, name="a", more=""):
    start_joiner(shell, name, more=more)
    eventually(lambda: metric(shell, name, "record_seated"))
    record = shell.folder / "fleet.state" / name / "record"
    own = address_of(shell, name).encode()
    eventually(lambda: record.exists() and own in record.read_bytes())


def wait_until_on_every_disk(shell):
    """What m0's record has. A disk that has even a vote for a later entry has all that."""
    work(shell, "m0", "afterwards")
    for machine in shell.agents:
        record = shell.folder / "fleet.state" / machine / "record"
        eventually(lambda: b"afterwards" in record.read_bytes())


def test_an_old_file_takes_back_no_edit_by_hand(shell):
    found(shell, "--machines 3 --workers 1")
    text = (shell.folder / "fleet.toml").read_text()
    install(shell, text.replace('machine = "m0"', 'machine = "m0", optional = true'))
    for agent in shell.agents.values():
        agent.wait_for("took up")
    assert entry(shell, "workers", "w0")["optional"]
    kill(shell, "m1")
    (shell.folder / "old.toml").write_text(text + 'late = { id = 1, machine = "m1" }\n')
    shell.agents["m1"] = shell.start("agent -m m1 -f old.toml")
    shell.until("publish --as late text")
    assert entry(shell, "workers", "w0").get("optional")
    shell.agents["m1"].wait_for("raise its `edits`")


def test_an_edit_does_not_mark_those_that_have_seats(shell):
    found(shell, "--machines 3 --workers 1")
    seated_joiner(shell)
    eventually(lambda: entry(shell, "machines", "a").get("witness"))
    shell.run("fleet mark short-lived a")
    assert "witness" not in shell.fleet()["machines"]["a"]
    shell.run("fleet add witness a")


def test_an_edit_keeps_the_joined_workers_that_no_record_has(shell):
    shell.run("init --machines 4 --workers 1")
    text = (shell.folder / "fleet.toml").read_text()
    install(shell, text + 'a = { id = 1, machine = "m0", joined = true }\n')
    shell.run("fleet retire machine m3")
    shell.run("fleet write-off m3")
    assert "a" in shell.fleet()["workers"]


def test_an_edit_of_what_show_printed_keeps_its_comments_and_may_follow_it(shell):
    found(shell, "--machines 3 --workers 1")
    work(shell, "m0", "a")
    install(shell, shown(shell) + "# A remark.\n")
    shutil.copy(shell.folder / "fleet.toml", shell.folder / "old.toml")
    shell.run("fleet add worker b --on m0")
    shell.run("fleet check --after old.toml")
    assert "# A remark." in (shell.folder / "fleet.toml").read_text()
    assert list(shell.fleet()["workers"]) == ["w0", "b"]


def test_a_second_edit_keeps_one_that_waits(shell):
    found_five(shell, "--workers 1")
    work(shell, "m0", "a")
    signal_all(shell, signal.SIGSTOP, "m2", "m3", "m4")
    assert "not yet in force" in shell.run("fleet mark optional a")
    shell.run("fleet add worker b --on m0")
    signal_all(shell, signal.SIGCONT, "m2", "m3", "m4")
    assert shell.fleet()["workers"]["a"]["optional"]
    eventually(lambda: entry(shell, "workers", "a").get("optional"))


def test_a_forced_move_that_waits_is_not_called_taken_up(shell):
    found_five(shell, "--workers 5")
    kill(shell, "m4")
    shell.run("fleet move worker w4 --to m0")
    eventually(lambda: entry(shell, "workers", "w4").get("moves"))
    signal_all(shell, signal.SIGSTOP, "m2", "m3")
    assert "not yet in force" in shell.run("fleet move worker w4 --to m0 --force")


def test_a_joined_machine_that_is_gone_is_retired_and_written_off_without_its_workers(shell):
    found_five(shell, "--workers 0 --remove-after 5s")
    join(shell, "x")
    work(shell, "x", "a", "save=precious")
    shell.until("fetch a -m m0")
    power_off(shell, "x")
    assert "still has" not in shell.run("fleet retire machine x", None)
    eventually(lambda: entry(shell, "machines", "x").get("removed"))
    shell.run("fleet write-off x")
    eventually(lambda: entry(shell, "machines", "x").get("written_off"))
    assert shell.until("fetch a -m m0") == "precious"


def test_the_last_worker_of_a_machine_that_has_left_can_be_moved(shell):
    found(shell, "--machines 3 --workers 1")
    join(shell, "x")
    shell.run("fleet move worker w0 --to x")
    shell.until("publish --as w0 precious")
    leave(shell, "x")
    eventually(lambda: entry(shell, "machines", "x").get("removed"))
    shell.run("fleet move worker w0 --to m0")
    shell.until("publish --as w0 later")


@pytest.mark.parametrize("edit", ["mark short-lived a", "add witness a"])
def test_an_edit_of_a_joined_witness_outlasts_a_power_loss(shell, edit):
    found(shell, "--machines 3 --workers 1")
    seated_joiner(shell)
    shell.run(f"fleet {edit} -f fleet.state/a/fleet.toml")
    before = eventually(lambda: (one := entry(shell, "machines", "a")).get("edits") and one)
    wait_until_on_every_disk(shell)
    for machine in list(shell.agents):
        power_off(shell, machine)
    shell.start_agents("m0", "m1", "m2")
    shell.agents["m0"].wait_for("listening on")
    start_joiner(shell, "a")
    shell.until("publish --as w0 text")
    assert entry(shell, "machines", "a") == before
    if "witness" in edit:
        assert "already" in shell.run("fleet add witness a -f fleet.state/a/fleet.toml", 2)


def test_a_marked_witness_returns_from_a_power_loss_without_its_disk(shell):
    found(shell, "--machines 3 --workers 1")
    seated_joiner(shell)
    address = address_of(shell, "a")
    shell.run("fleet mark short-lived a")
    eventually(lambda: entry(shell, "machines", "a").get("short_lived"))
    wait_until_on_every_disk(shell)
    for machine in list(shell.agents):
        power_off(shell, machine, loses_disk=machine == "a")
    shell.start_agents("m0", "m1", "m2")
    start_joiner(shell, "a", more=f"--address {address} --zone b")
    shell.until("publish --as w0 text")
    eventually(lambda: entry(shell, "machines", "a").get("zone") == "b")
    assert entry(shell, "machines", "a")["short_lived"]


def test_a_joined_witness_returns_from_a_power_loss_at_a_new_address(shell):
    found(shell, "--machines 3 --workers 1")
    seated_joiner(shell)
    shell.run("publish --as w0 text")
    for machine in list(shell.agents):
        power_off(shell, machine)
    address = shell.fleet()["machines"]["m0"]["address"].replace("127.0.0.1", "127.0.0.2")
    shell.start_agents("m0", "m1", "m2")
    start_joiner(shell, "a", more=f"--address {address}")
    shell.until("publish --as w0 text")
    eventually(lambda: entry(shell, "machines", "a")["address"] == address)


def test_a_joined_agent_starts_again_though_its_host_has_lost_its_address(shell):
    found(shell, "--machines 3")
    seated_joiner(shell)
    kill(shell, "a")
    for name in ("fleet.toml", "joined-with"):
        if (file := shell.folder / "fleet.state/a" / name).exists():
            file.write_text(file.read_text().replace("127.0.0.1", "192.0.2.1"))
    start_joiner(shell, "a").wait_for("listening on 127.0.0.1")
    shell.wait_until_all_heard()


def test_a_mistake_in_a_joiners_file_is_named_and_not_overwritten(shell):
    found(shell, "--machines 3")
    join(shell, "a")
    kill(shell, "a")
    file = shell.folder / "fleet.state/a/fleet.toml"
    text = file.read_text().replace("[settings]", '[settings]\nagent_memroy = "1 GiB"')
    file.write_text(text)
    assert start_joiner(shell, "a").finish() == 3
    assert file.read_text() == text


def test_a_machine_joins_no_other_fleet_at_the_same_address(shell):
    found(shell, "--machines 3")
    seated_joiner(shell)
    for machine in ("m0", "m1", "m2"):
        power_off(shell, machine, loses_disk=True)
    text = (shell.folder / "fleet.toml").read_text()
    install(shell, text.replace(shell.fleet()["id"], "ab", 1))
    shell.start_agents("m0", "m1", "m2")
    eventually(lambda: metric(shell, "m0", "record_life_admitted"))
    power_off(shell, "a")
    start_joiner(shell, "a").wait_for("listening on")
    assert "\na = " not in shown(shell)


def test_a_machine_that_cannot_start_does_not_join(shell):
    found(shell, "--machines 2 --workers 1")
    taken = shell.fleet()["machines"]["m1"]["address"]
    for options in ("--state-dir fleet.key/state", f"--metrics {taken}"):
        assert start_joiner(shell, "a", more=options).finish() == 7
        assert "\na = " not in shown(shell)
    shell.run("publish --as w0 text")


def test_a_joiner_tries_again_from_the_same_port(shell):
    """A try that timed out may be in the record all the same."""
    found(shell, "--machines 3")
    taken = shell.fleet()["machines"]["m1"]["address"]
    assert start_joiner(shell, "a", more=f"--metrics {taken}").finish() == 7
    tried = (shell.folder / "fleet.state/a/joined-with").read_text().split()[0]
    start_joiner(shell, "a").wait_for("listening on")
    assert address_of(shell, "a") == tried


def test_an_address_that_is_off_hides_no_refusal(shell):
    found(shell, "--machines 3")
    kill(shell, "m2")
    shell.run("init -f stranger.toml")
    through = ",".join(machine["address"] for machine in shell.fleet()["machines"].values())
    start_joiner(shell, "a", through, "--key stranger.key").wait_for("does not share a key")


def test_up_follows_the_file_and_starts_again_after_machines_have_left(shell):
    up = shell.up("--machines 4 --workers 1")
    work(shell, "m0", "a")
    install(shell, shown(shell))
    up.wait_for("took up")
    time.sleep(0.5)
    shell.run("fleet add machine m4 local")
    shell.until("status -m m4")
    shell.until("leave -m m3")
    eventually(lambda: machines(shell, "m0") == 4)
    up.terminate()
    up.finish()
    shell.start("up").wait_for("Press Ctrl-C")


def test_a_joined_machine_that_an_operator_retires_does_not_join_again(shell):
    found(shell, "--machines 3")
    seated_joiner(shell)
    shell.run("fleet retire machine a")
    assert shell.agents["a"].finish() == 8
    assert start_joiner(shell, "a").finish() == 8
    shutil.rmtree(shell.folder / "fleet.state/a")
    join(shell, "a")


def test_a_machine_that_was_moved_elsewhere_starts_by_its_old_file(shell):
    found(shell, "--machines 3")
    old = shell.fleet()["machines"]["m1"]["address"]
    text = (shell.folder / "fleet.toml").read_text()
    (shell.folder / "old.toml").write_text(text.replace(old, "192.0.2.1:7400"))
    new = old.replace("127.0.0.1", "127.0.0.2")
    shell.run(f"fleet move machine m1 {new}")
    eventually(lambda: entry(shell, "machines", "m1").get("edits"))
    shell.run("fleet add worker afterwards --on m1")
    eventually(lambda: b"afterwards" in (shell.folder / "fleet.state/m1/record").read_bytes())
    kill(shell, "m1")
    shell.start("agent -m m1 -f old.toml").wait_for(f"listening on {new}")


def test_another_fleet_keeps_the_spilled_queues_aside(shell):
    shell.boot("--machines 1")
    kill(shell, "m0")
    spilled = shell.folder / "fleet.state/m0/spill/7/0"
    spilled.parent.mkdir(parents=True)
    spilled.write_text("messages")
    text = (shell.folder / "fleet.toml").read_text().replace(shell.fleet()["id"], "ab", 1)
    run_dir = shell.fleet()["run_dir"]
    (shell.folder / "other.toml").write_text(text.replace(run_dir, run_dir + "/other"))
    for file in ("other.toml", "fleet.toml"):
        shell.agents["m0"] = shell.start(f"agent -m m0 -f {file}")
        # For a second, the status may still be that of the agent before.
        shell.agents["m0"].wait_for("listening on")
        shell.until(f"status -f {file}")
        kill(shell, "m0")
    assert spilled.read_text() == "messages"
    shell.start_agents("m0")


def test_a_founder_starts_though_all_that_its_record_knows_have_left(shell):
    found(shell, "--machines 4 --workers 1")
    shell.run("publish --as w0 precious")
    eventually(lambda: b"w0" in (shell.folder / "fleet.state/m0/record").read_bytes())
    shell.until("status -m m0 --safe-to-stop")
    power_off(shell, "m0")
    join(shell, "a", "b", "c", through=shell.fleet()["machines"]["m1"]["address"])
    for machine in ("m1", "m2", "m3"):
        leave(shell, machine)
    shell.start_agents("m0")
    assert shell.until("fetch w0 -m m0") == "precious"


def test_a_joined_machine_takes_its_place_back_from_another_host(shell):
    found(shell, "--machines 3")
    seated_joiner(shell)
    own = address_of(shell, "a")
    shell.run("fleet move machine a 192.0.2.1")
    shell.agents["a"].wait_for("cannot listen on 192.0.2.1")
    # A vote alone would show the address on the disk, but not that it was decided.
    shell.run("fleet add worker afterwards --on m0")
    eventually(lambda: b"afterwards" in (shell.folder / "fleet.state/a/record").read_bytes())
    power_off(shell, "a")
    # A member gives no machine's place away while it hears it, and a busy one hears it for longer.
    eventually(lambda: unheard_for_ms(shell, "m0", "a") > 3000)
    start_joiner(shell, "a").wait_for(f"listening on {own}")
    eventually(lambda: entry(shell, "machines", "a")["address"] == own)


def test_a_changed_option_and_an_edit_during_the_stop_both_count(shell):
    found(shell, "--machines 3")
    seated_joiner(shell)
    kill(shell, "a")
    shell.run("fleet mark short-lived a")
    eventually(lambda: entry(shell, "machines", "a").get("short_lived"))
    start_joiner(shell, "a", more="--zone b")
    eventually(lambda: entry(shell, "machines", "a").get("zone") == "b")
    assert entry(shell, "machines", "a")["short_lived"]


def test_a_command_keeps_a_hand_edit_that_waits(shell):
    found_five(shell, "--workers 1")
    signal_all(shell, signal.SIGSTOP, "m2", "m3", "m4")
    text = (shell.folder / "fleet.toml").read_text()
    install(shell, text.replace('machine = "m0"', 'machine = "m0", optional = true'))
    shell.agents["m0"].wait_for("changes wait")
    shell.run("fleet add worker b --on m0")
    signal_all(shell, signal.SIGCONT, "m2", "m3", "m4")
    assert shell.fleet()["workers"]["w0"].get("optional")
    eventually(lambda: entry(shell, "workers", "w0").get("optional"))
