"""Machines that are listed by host name."""

import os
import shutil

import pytest
from conftest import BIN


@pytest.mark.skipif(os.geteuid() != 0, reason="it mounts a private /etc")
def test_a_name_whose_first_address_leads_to_another_agent_is_reached(shell):
    etc = shell.folder / "etc"
    etc.mkdir()
    (etc / "host.conf").write_text("multi on\n")
    (etc / "nsswitch.conf").write_text("hosts: files\n")
    (etc / "hosts").write_text("127.0.0.1 a.test b.test\n127.0.0.2 a.test\n127.0.0.3 b.test\n")
    shell.run("init --run-dir run --host 'a.test listen=127.0.0.2,b.test listen=127.0.0.3'")
    shell.run("init -f other/fleet.toml --run-dir other/run --host 127.0.0.1")
    shutil.copy(shell.folder / "fleet.key", shell.folder / "other")
    (shell.folder / "script").write_text(
        f"""set -e; mount --bind etc /etc; ip link set lo up; PATH={BIN}:$PATH
        hearsay agent -f other/fleet.toml &
        until hearsay status -f other/fleet.toml; do sleep 0.05; done
        hearsay agent -m a.test & hearsay agent -m b.test &
        until hearsay publish --as w0 text; do sleep 0.05; done"""
    )
    line = "--mount --net --pid --fork --kill-child --mount-proc sh script"
    assert "belongs to another fleet" in shell.run(line, program=shutil.which("unshare"))


@pytest.mark.skipif(os.geteuid() != 0, reason="it mounts a private /etc")
def test_names_with_only_ipv6_addresses_need_no_setting(shell):
    etc = shell.folder / "etc"
    etc.mkdir()
    (etc / "nsswitch.conf").write_text("hosts: files\n")
    (etc / "hosts").write_text("::1 a.test b.test\n")
    shell.run("init --run-dir run --host a.test:7400,b.test:7401")
    (shell.folder / "script").write_text(
        f"""set -e; mount --bind etc /etc; ip link set lo up; PATH={BIN}:$PATH
        hearsay agent -m a.test & hearsay agent -m b.test &
        until hearsay publish --as w0 text; do sleep 0.05; done"""
    )
    line = "--mount --net --pid --fork --kill-child --mount-proc sh script"
    shell.run(line, program=shutil.which("unshare"))
