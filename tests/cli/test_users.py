"""Agents, workers and askers as different users. Only root can start them."""

import os
import shlex
import shutil
import struct
import tempfile
from pathlib import Path

import pytest
from conftest import BIN, Shell, eventually

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="it needs other users")

WORKERS, OBSERVERS = 61100, 61101
# None of these needs an entry in /etc.
USERS = {
    "agent": (61000, []),
    "worker": (61001, [WORKERS]),
    "asker": (61002, [OBSERVERS]),
    "stranger": (61003, []),
}
ACCESS = f"--agent-user 61000 --worker-group {WORKERS} --observer-group {OBSERVERS}"


class Host:
    def __init__(self, shell):
        self.shell = shell
        self.program = shell.folder / "hearsay"
        # The build folder may be closed to other users.
        shutil.copy(BIN / "hearsay", self.program)

    def as_user(self, name):
        user, groups = USERS[name]
        return {"user": user, "group": user, "extra_groups": groups}

    def run(self, name, line, code=0, stdin=b"", program=None):
        plain = self.shell.options
        self.shell.options = {**plain, **self.as_user(name)}
        try:
            return self.shell.run(line, code, stdin, program or self.program)
        finally:
            self.shell.options = plain

    def start(self, name, line):
        return self.shell.start(line, self.program, **self.as_user(name))

    def start_agent(self):
        self.agent = self.shell.agents["m0"] = self.start("agent", "agent")
        self.agent.wait_for("listening on")

    def boot(self, options=""):
        self.run("agent", "init " + options)
        self.start_agent()
        eventually(lambda: '"reliable":true' in self.run("agent", "status --json", None))
        self.run_folder = Path(self.shell.fleet()["run_dir"]) / "m0"

    def exchange(self, receiver="w1"):
        reader = self.start("worker", f"receive --as {receiver} --count 1")
        self.run("worker", f"send --as w0 --to {receiver}", stdin=b"hello\n")
        assert reader.finish() == 0 and "hello" in reader.text()

    def may(self, name, right, file):
        self.run(name, f"{right} {file}", None, program=shutil.which("test"))
        return self.shell.last.returncode == 0


@pytest.fixture
def host():
    folder = Path(tempfile.mkdtemp())
    os.chown(folder, USERS["agent"][0], -1)
    folder.chmod(0o755)
    shell = Shell(folder)
    yield Host(shell)
    shell.clean_up()
    shutil.rmtree(folder)


def test_by_default_only_the_agents_user_gets_in(host):
    host.boot()
    assert "w0" in host.run("agent", "silent", 1)
    assert "[access]" in host.run("worker", "silent", 7)
    assert not host.may("worker", "-r", host.run_folder / "view")


def test_only_the_agents_user_and_root_may_finalize(host):
    host.boot(ACCESS)
    assert "only the agent's user" in host.run("worker", "fleet finalize", 7)
    assert "already" in host.run("agent", "fleet finalize")
    assert "already" in host.shell.run("fleet finalize")
    assert not list(host.run_folder.glob("warrant*"))


def test_one_group_runs_workers_and_another_only_asks(host):
    host.boot(ACCESS)
    host.exchange()
    eventually(lambda: "closed" in host.run("asker", "why w1", None))
    assert "closed" in host.shell.run("why w1", 1)
    assert f"group {WORKERS}" in host.run("asker", "receive --as w1", 7)
    assert f"group {OBSERVERS}" in host.run("stranger", "silent", 7)

    for name in ("worker", "asker", "stranger"):
        assert not host.may(name, "-r", "fleet.key")
        assert not host.may(name, "-w", host.run_folder)
        assert not host.may(name, "-w", host.run_folder / "view")
        assert not host.may(name, "-r", host.run_folder / "agent.lock")
    assert not host.may("asker", "-r", host.run_folder / "worker-0.mailbox")
    assert not host.may("stranger", "-r", host.run_folder / "view")


# Holds on to every file that it may write, in each way that Linux offers, and spoils it. Then it
# asks without rest.
MEDDLER = """
import contextlib, fcntl, os, socket, sys, threading
idle = socket.socketpair()
for name in sys.argv[1:]:
    with contextlib.suppress(OSError):
        file = os.open(name, os.O_WRONLY)
        threading.Thread(target=os.splice, args=[idle[0].fileno(), file, 2]).start()
        fcntl.lockf(file, fcntl.LOCK_EX)
        os.write(file, os.urandom(1 << 20))
        os.ftruncate(file, 1)
print("meddling", flush=True)
while True:
    with contextlib.suppress(OSError):
        os.close(os.open(sys.argv[-1], os.O_RDONLY))
"""


def test_a_user_who_only_asks_cannot_hold_up_the_agent(host):
    host.boot(ACCESS)
    files = [str(file) for file in host.run_folder.iterdir()]
    files.append(str(host.run_folder / "doors" / "0"))
    # One file that it could write would let it fill the file system.
    assert not any(host.may("asker", "-w", file) for file in files)
    line = shlex.join(["-c", MEDDLER, *files])
    host.shell.start(line, "/usr/bin/python3", **host.as_user("asker")).wait_for("meddling")
    host.exchange()
    host.agent.terminate()
    assert host.agent.finish() == 0
    host.start_agent()
    host.exchange()


def test_the_worker_group_publishes_and_fetches_on_a_machine_that_has_just_booted(host):
    host.boot(ACCESS)
    host.run("worker", "publish --as w0 precious")
    assert host.run("worker", "fetch w0") == "precious"
    assert f"group {WORKERS}" in host.run("asker", "fetch w0", 7)


def test_the_worker_group_deletes_only_the_state_that_it_has_saved_itself(host):
    host.boot(ACCESS)
    joiner = shutil.copy(BIN / "joining_worker", host.shell.folder)

    def join(user, line, code=0):
        return host.run(user, "fleet.toml " + line, code, program=joiner)

    join("worker", "job save=precious")
    for steps in ("retire", "save=other retire"):
        assert "another incarnation" in join("worker", "job " + steps, 1)
    assert host.run("worker", "fetch job") == "other"
    join("worker", "idle")
    for user, line in [("worker", "idle"), ("worker", "brief save=own"), ("agent", "job")]:
        join(user, line + " retire")
    eventually(lambda: not {"job", "idle", "brief"} & {*host.run("agent", "members").split()})


def test_access_outlasts_growth_and_restarts_and_can_be_taken_away(host):
    host.boot(ACCESS)
    host.run("agent", "fleet add worker later --on m0")
    host.agent.wait_for("took up the changed fleet file")
    host.exchange("later")
    host.agent.kill()
    host.agent.wait()
    host.start_agent()
    host.exchange()

    file = host.shell.folder / "fleet.toml"
    file.write_text(file.read_text().replace(f'observer_group = "{OBSERVERS}"', ""))
    host.agent.wait_for("took up the changed fleet file")
    assert not host.may("asker", "-r", host.run_folder / "view")
    host.exchange()


def test_a_run_folder_of_another_user_is_not_trusted(host):
    host.run("agent", "init " + ACCESS)
    assert "agent_user is 61000" in host.shell.run("agent", 3)
    run_dir = host.shell.fleet()["run_dir"]
    shutil.rmtree(run_dir, ignore_errors=True)
    host.run("stranger", f"-p {run_dir}/m0", program=shutil.which("mkdir"))
    assert "belongs to user 61003" in host.run("worker", "receive --as w0", 7)
    shutil.rmtree(run_dir)


def test_a_key_that_root_owns_is_read_through_its_group(host):
    host.run("agent", "init")
    key = host.shell.folder / "fleet.key"
    os.chown(key, 0, USERS["agent"][0])
    key.chmod(0o440)
    host.start_agent()


HOLD_LOCKS = """
import fcntl, os, time
for name in [".", "fleet.toml"]:
    fcntl.flock(os.open(name, os.O_RDONLY), fcntl.LOCK_SH)
print("held", flush=True)
time.sleep(600)
"""


def test_a_user_with_no_rights_cannot_hold_up_an_edit(host):
    host.run("agent", "init")
    line = f"-c {shlex.quote(HOLD_LOCKS)}"
    host.shell.start(line, "/usr/bin/python3", **host.as_user("stranger")).wait_for("held")
    host.run("agent", "key add")
    host.run("agent", "fleet add worker w2 --on m0")
    assert sorted(file.name for file in host.shell.folder.glob("*fleet*")) == [
        "fleet.key",
        "fleet.state",
        "fleet.toml",
    ]


def test_an_edit_waits_for_another_users_and_says_so(host):
    host.run("agent", "init")
    lock = host.shell.folder / ".fleet.toml.lock"
    lock.touch(0o600)
    edit = host.start("agent", "fleet add worker w2 --on m0")
    edit.wait_for("waiting for another edit")
    lock.unlink()
    assert edit.finish() == 0


def test_an_edit_keeps_who_may_read_the_file_or_is_refused(host):
    host.run("agent", "init")
    host.shell.folder.chmod(0o777)
    file = host.shell.folder / "fleet.toml"
    # In this layout the old text is kept too.
    file.write_text(file.read_text() + '[workers.a]\nid = 2\nmachine = "m0"\n')
    os.chown(file, USERS["worker"][0], WORKERS)
    # The owner may write, and the group and the asker read. Each entry is a tag, rights and an id.
    entries = [(1, 6, -1), (2, 4, USERS["asker"][0]), (4, 4, -1), (16, 4, -1), (32, 0, -1)]
    listed = struct.pack("<I", 2) + b"".join(struct.pack("<HHi", *entry) for entry in entries)
    os.setxattr(file, "system.posix_acl_access", listed)

    host.run("worker", "fleet retire worker a")
    for kept in [file, host.shell.folder / "fleet.toml.old"]:
        status = kept.stat()
        assert (status.st_uid, status.st_gid) == (USERS["worker"][0], WORKERS)
        assert status.st_mode & 0o777 == 0o640 and host.may("asker", "-r", kept)
    before = file.read_text()
    assert "cannot keep the owner" in host.run("asker", "fleet retire worker w0", 7)
    assert file.read_text() == before


@pytest.mark.parametrize(
    "owner, group, mode, after",
    [
        (USERS["worker"][0], 0, 0o664, (USERS["worker"][0], 0o644)),
        (USERS["agent"][0], WORKERS, 0o664, (WORKERS, 0o664)),
        (0, WORKERS, 0o660, (WORKERS, 0o660)),
        (USERS["agent"][0], WORKERS, 0o660, None),
        (USERS["worker"][0], OBSERVERS, 0o640, None),
    ],
)
def test_an_edit_that_cannot_keep_the_owner_is_refused_only_if_a_reader_would_lose(
    host, owner, group, mode, after
):
    host.run("agent", "init")
    host.shell.folder.chmod(0o777)
    file = host.shell.folder / "fleet.toml"
    os.chown(file, owner, group)
    file.chmod(mode)
    host.run("worker", "fleet retire worker w0", 0 if after else 7)
    assert (file.stat().st_gid, file.stat().st_mode & 0o777) == (after or (group, mode))


def test_a_stranger_who_makes_the_lock_in_a_sticky_folder_holds_up_no_edit(host):
    host.run("agent", "init")
    host.shell.folder.chmod(0o1777)
    host.run("stranger", ".fleet.toml.lock", program=shutil.which("touch"))
    assert "takes no lock" in host.run("agent", "fleet retire worker w0")


def test_init_makes_no_state_folder_in_another_users(host):
    theirs = host.shell.folder / "theirs"
    theirs.mkdir()
    os.chown(theirs, USERS["agent"][0], -1)
    host.shell.run(f"init --machines 1 --state-dir {theirs}/state")
    assert not (theirs / "state").exists()
