"""Clients go by their agent's names, whatever the fleet file says."""

import shutil

import pytest


@pytest.fixture
def file(shell):
    shell.boot("--machines 2 --workers 2")
    shell.until("publish --as w1 'state of w1'")
    return shell.folder / "fleet.toml"


def test_a_refused_file_gives_nobody_the_id_of_another(shell, file):
    receiver = shell.listener("w1")
    file.write_text(file.read_text().replace("\nw1 =", "\nimpostor ="))
    shell.agents["m1"].wait_for("refused")
    assert "no worker named" in shell.run("fetch impostor", 2)
    assert "no worker named" in shell.run("send --from w0 --to impostor astray", 2)
    assert "has not taken up worker impostor" in shell.run("receive --as impostor --timeout 1s", 4)
    shell.run("send --from w0 --to w1 right")
    assert "right" in receiver.text() and "astray" not in receiver.text()
    assert "state of w1" in shell.run("fetch w1")


@pytest.mark.parametrize(
    "old, new",
    [
        ("[settings]", "later_key = 1\n[settings]\nlater_setting = 2"),
        ("[workers]", "[later_table]\nkey = 3\n[workers]"),
        ("\nw1 = {", "\nw1 = {{"),
    ],
)
def test_clients_need_not_understand_the_rest_of_the_file(shell, file, old, new):
    assert old in file.read_text()
    (shell.folder / "later.toml").write_text(file.read_text().replace(old, new))
    shell.run("fleet check -f later.toml", 3)
    shell.run("publish -f later.toml --as w1 later")
    assert "later" in shell.run("fetch -f later.toml w1")


@pytest.mark.parametrize("subfolder", ["", "/m1"])
def test_the_run_folder_is_enough(shell, file, subfolder):
    folder = shell.fleet()["run_dir"] + subfolder
    shell.run(f"publish -f {folder} --as w1 'by the folder'")
    assert "by the folder" in shell.run(f"fetch -f {folder} w1")
    assert "no worker named" in shell.run(f"publish -f {folder} --as nobody text", 2)


def test_one_machines_folder_opens_no_worker_of_another(shell, file):
    line = f"receive -f {shell.fleet()['run_dir']}/m1 --as w0 --timeout 1s"
    assert "worker w0 is on machine m0" in shell.run(line, 4)


def test_an_edit_counts_in_the_next_command_even_for_an_older_copy(shell, file):
    shutil.copy(file, shell.folder / "older.toml")
    shell.run("fleet add worker late --on m0")
    shell.run("why late", 1)
    shell.run("publish -f older.toml --as late text")
