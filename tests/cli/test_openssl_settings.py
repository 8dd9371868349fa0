"""Agents on a host whose openssl.cnf was written for other programs."""

import pytest


def configure(shell, line):
    file = shell.folder / "openssl.cnf"
    file.write_text(
        f"openssl_conf = init\n[init]\nssl_conf = ssl\n[ssl]\nsystem_default = all\n[all]\n{line}\n"
    )
    shell.options["env"]["OPENSSL_CONF"] = str(file)


@pytest.mark.parametrize("line", ["MaxProtocol = TLSv1.2", "VerifyMode = Require"])
def test_agents_link_whatever_suits_other_servers(shell, line):
    configure(shell, line)
    shell.boot("--machines 2")


def test_a_security_level_that_forbids_links_stops_the_start(shell):
    configure(shell, "CipherString = DEFAULT@SECLEVEL=4")
    shell.run("init --machines 2")
    assert "this host's OpenSSL settings" in shell.run("agent -m m0", 3)
