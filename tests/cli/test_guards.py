"""A guard that cannot tell refuses."""

import shutil
import signal

import pytest
from conftest import eventually
from test_restore import back_up, start_last
from test_standby import assert_undisturbed, hand_over, stand_by


@pytest.mark.parametrize("stopped", [["m1", "m2"], ["m0"]], ids=["keepers", "own"])
def test_publish_leaves_a_log_that_it_cannot_look_up(shell, stopped):
    shell.boot("--machines 3")
    shell.run("log append --as w0 precious")
    for machine in stopped:
        shell.agents[machine].kill()
        shell.agents[machine].wait()
    publisher = shell.start("publish --as w0 --timeout 2s oops")
    eventually(publisher.err.read_text)
    shell.start_agents(*stopped)
    assert publisher.finish() != 0 and publisher.text() == ""
    if "m0" not in stopped:
        assert "--replace" in publisher.err.read_text()
    assert shell.until("log read w0") == "precious\n"


def test_a_copy_of_the_fleet_file_elsewhere_starts_no_agent_on_an_empty_disk(shell):
    shell.boot("--machines 1")
    shell.run("log append --as w1 precious")
    (shell.folder / "next").mkdir()
    for name in ("fleet.toml", "fleet.key"):
        shutil.copy(shell.folder / name, shell.folder / "next")
    assert "state folder would be" in shell.run("agent --stand-by -f next/fleet.toml", 3)
    assert not shell.last.stdout
    assert_undisturbed(shell)

    shell.agents["m0"].terminate()
    shell.agents["m0"].finish()
    assert "fleet.state/m0." in shell.run("agent -f next/fleet.toml", 3)

    # One folder under two names is the same.
    shutil.rmtree(shell.folder / "next" / "fleet.state")
    (shell.folder / "next" / "fleet.state").symlink_to(shell.folder / "fleet.state")
    shell.start_agents("m0")
    shell.wait_until_all_heard()
    hand_over(shell, stand_by(shell, "-f next/fleet.toml"))
    assert shell.until("log read w1") == "precious\n"


def test_nor_does_a_link_that_now_leads_to_a_copy(shell):
    shell.run("init --machines 1")
    link = shell.folder / "current"
    link.symlink_to(shell.folder)
    shell.agents["m0"] = shell.start("agent -f current/fleet.toml")
    shell.run("log append --as w1 precious")
    shell.agents["m0"].terminate()
    shell.agents["m0"].finish()
    (shell.folder / "next").mkdir()
    for name in ("fleet.toml", "fleet.key"):
        shutil.copy(shell.folder / name, shell.folder / "next")
    link.unlink()
    link.symlink_to(shell.folder / "next")
    assert "the last agent's is" in shell.run("agent -f current/fleet.toml", 3)


def test_a_state_folder_that_is_out_of_sight_must_have_been_moved_here(shell):
    shell.boot("--machines 1")
    shell.run("log append --as w1 precious")
    shell.agents["m0"].terminate()
    shell.agents["m0"].finish()
    (shell.folder / "next").mkdir()
    for name in ("fleet.toml", "fleet.key"):
        shutil.copy(shell.folder / name, shell.folder / "next")
    hidden = (shell.folder / "fleet.state").rename(shell.folder / "hidden")
    assert "the last agent's is" in shell.run("agent -f next/fleet.toml", 3)
    hidden.rename(shell.folder / "next" / "fleet.state")
    shell.start("agent -f next/fleet.toml")
    assert shell.until("log read w1") == "precious\n"


def test_a_publish_that_is_refused_leaves_a_crash_as_it_was(shell):
    shell.boot("--machines 1")
    shell.run("log append --as w0 precious")
    shell.listener("w0").kill()
    eventually(lambda: shell.cause("w0") == "crashed")
    before = shell.json("why w0", None)["incarnation"]
    shell.run("publish --as w0 oops", 2)
    assert (shell.cause("w0"), shell.json("why w0", None)["incarnation"]) == ("crashed", before)


def test_a_standby_outlasts_a_file_that_is_written_in_place(shell):
    shell.boot("--machines 1")
    standby, file = stand_by(shell), shell.folder / "fleet.toml"
    text = file.read_text()
    file.write_text("")
    # It looks at the files before it takes over.
    shell.agents["m0"].terminate()
    shell.agents["m0"].finish()
    standby.wait_for("fleet.toml")
    file.write_text(text)
    standby.wait_for("serving\n")


def test_a_standby_that_ends_takes_back_its_word(shell):
    shell.boot("--machines 1")
    standby = stand_by(shell)
    standby.send_signal(signal.SIGTERM)
    assert standby.finish() == 0 and standby.text() == "standing by\nnot standing by\n"


def test_a_backup_from_a_lost_stay_replaces_nothing_that_was_saved_since(shell):
    shell.run("init --machines 5 --workers 1")
    start_last(shell, "m3", "m0", "m1", "m2", "m4")
    shell.until("publish --as w0 first")
    shell.until("status --safe-to-stop -m m0")
    file = shell.folder / "fleet.toml"
    unmoved = file.read_text()
    for machine in ("m0", "m1"):
        shell.agents[machine].terminate()
        shell.agents[machine].finish()
    shell.run("fleet move worker w0 --to m3 --force", None)
    shell.until("publish --as w0 --replace backup")
    back_up(shell, "-m m3")

    for machine in ("m2", "m3", "m4"):
        shell.agents[machine].kill()
        shell.agents[machine].wait()
        shutil.rmtree(shell.folder / "fleet.state" / machine)
        shutil.rmtree(f"{shell.fleet()['run_dir']}/{machine}")
    file.write_text(unmoved)
    shell.start_agents("m0", "m1")
    shell.until("fleet recover -m m0")
    shell.start_agents("m2", "m3", "m4")
    shell.until("publish --as w0 --replace newest")
    shell.run("fleet move worker w0 --to m2")
    eventually(lambda: "may be the newer one" in shell.run("restore saved.jsonl -m m2", 4))
    assert "may be the newer one" in shell.run("restore saved.jsonl -m m2 --unchecked", 4)
    assert shell.until("fetch w0") == "newest"


def test_a_command_about_state_waits_for_its_agent_as_long_as_it_is_told(shell):
    shell.run("init --machines 1")
    writer = shell.start("log append --as w0 --timeout 51s record")
    writer.wait_for("waiting 50 s more")
    shell.start_agents("m0")
    assert writer.finish() == 0


def test_refusals_name_the_step_that_is_missing(shell):
    shell.run("init --machines 3")
    assert "fleet retire machine m1" in shell.run("fleet write-off m1", 2)
    for command in ("key add", "fleet add worker w9 --on m0"):
        assert "<state_dir>/<machine>/fleet.toml" in shell.run(f"{command} -f {shell.folder}", 3)
