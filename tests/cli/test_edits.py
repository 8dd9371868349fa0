"""What `init` and edits must keep as it is, and what `fleet check --after` must refuse."""

import os
import shutil

import pytest

PATHS = ["key_file", "state_dir", "run_dir"]


def paths(shell):
    return [shell.fleet()[key] for key in PATHS]


def test_init_writes_paths_as_they_were_given(shell):
    given = [f"{shell.folder}/secret.key", f"{shell.folder}/var/lib/hearsay", "../run"]
    shell.run("init --key-file {} --state-dir {} --run-dir {}".format(*given))
    assert paths(shell) == given


def test_init_keeps_the_meaning_of_a_relative_path_for_a_file_elsewhere(shell):
    made = shell.json("init -f conf/fleet.toml --state-dir conf/disk --run-dir run")
    assert made["state_dir"] == f"{shell.folder}/conf/disk"
    assert made["run_dir"] == f"{shell.folder}/run"
    assert 'state_dir = "disk"' in (shell.folder / "conf/fleet.toml").read_text()


def test_a_file_that_is_written_afresh_keeps_its_paths(shell):
    given = ["../keys/k", f"{shell.folder}/state", "./run/"]
    head = "".join(f'{key} = "{path}"\n' for key, path in zip(PATHS, given))
    machine = '[machines.m0]\nid = 0\naddress = "192.0.2.1:1"\n'
    (shell.folder / "fleet.toml").write_text(f'format = 1\nid = "ab"\n{head}{machine}')
    assert "written afresh" in shell.run("fleet add machine m1 192.0.2.2")
    assert paths(shell) == given


@pytest.mark.parametrize("key", ["state_dir", "run_dir"])
def test_a_folder_that_is_the_same_only_from_here_has_changed(shell, key):
    shell.run("init --state-dir state_dir --run-dir run_dir")
    file = shell.folder / "fleet.toml"
    old = shutil.copy(file, shell.folder / "old.toml")
    file.write_text(old.read_text().replace(f'"{key}"', f'"./{key}/"'))
    shell.run("fleet check --after old.toml")
    file.write_text(old.read_text().replace(f'"{key}"', f'"{shell.folder}/{key}"'))
    assert f"{key} cannot change" in shell.run("fleet check --after old.toml", 3)


def test_agents_cannot_change_their_user_while_they_run(shell):
    shell.run("init --agent-user root")
    file = shell.folder / "fleet.toml"
    old = shutil.copy(file, shell.folder / "old.toml")
    file.write_text(old.read_text().replace('"root"', '"daemon"'))
    assert "agent_user cannot change" in shell.run("fleet check --after old.toml", 3)


@pytest.mark.parametrize(
    "before, move, listen, metrics",
    [
        ("192.0.2.1 metrics=192.0.2.1:9", "192.0.2.2", "192.0.2.2:7400", "192.0.2.2:9"),
        ("192.0.2.1 metrics=192.0.2.1:9", "b.test", "[::]:7400", "[::]:9"),
        ("a.test metrics=localhost:9", "192.0.2.2", "192.0.2.2:7400", "localhost:9"),
        ("a.test listen=[::] metrics=[::]:9", "b.test:5", "[::]:5", "[::]:9"),
        ("192.0.2.1:1 listen=10.0.0.1:2", "192.0.2.1:3", "10.0.0.1:2", ""),
        ("192.0.2.1 listen=10.0.0.1", "192.0.2.2 --listen 10.0.0.2", "10.0.0.2:7400", ""),
    ],
)
def test_a_machine_that_moves_takes_its_ports_along(shell, before, move, listen, metrics):
    shell.run(f"init --host '{before} name=m'")
    shell.run(f"fleet move machine m {move}")
    [machine] = shell.json("fleet check")["machines"]
    assert (machine["listen"], machine["metrics"]) == (listen, metrics)


@pytest.mark.parametrize("key", ["listen", "metrics"])
def test_a_move_does_not_guess_a_further_interface(shell, key):
    shell.run(f"init --host '192.0.2.1 {key}=10.0.0.1:9'")
    assert f"give --{key} too" in shell.run("fleet move machine m0 192.0.2.2", 2)


def test_a_file_that_marks_no_witness_keeps_its_comments(shell):
    shell.run("init --machines 3")
    file = shell.folder / "fleet.toml"
    file.write_text(file.read_text().replace(", witness = true", "") + "# Ours.\n")
    shell.run("fleet add machine m3 local")
    assert "# Ours." in file.read_text()
    witnesses = [name for name, entry in shell.fleet()["machines"].items() if entry.get("witness")]
    assert witnesses == ["m0", "m1", "m2"]


def test_check_after_an_empty_name_is_not_passed(shell):
    shell.run("init")
    shell.run("fleet check --after ''", None)
    assert shell.last.returncode != 0


def test_check_after_does_not_pass_a_group_that_the_agents_here_would_refuse(shell):
    shell.run("init")
    file = shell.folder / "fleet.toml"
    (shell.folder / "old.toml").write_text(file.read_text())
    access = f'[access]\nagent_user = "{os.geteuid()}"\nworker_group = "no-such-group"\n'
    (shell.folder / "new.toml").write_text(file.read_text() + access)
    assert "no-such-group" in shell.run("fleet check -f new.toml --after old.toml")
    shell.start_agents("m0")
    shell.wait_until_all_heard()
    assert "no-such-group" in shell.run("fleet check -f new.toml --after old.toml", 3)
