"""Running agents take the memory bounds that `fleet check --after` passes."""

import re

import pytest


@pytest.mark.parametrize("key", ["agent_memory", "worker_memory"])
def test_an_agent_takes_the_least_bound_that_the_check_names_and_restarts_on_it(shell, key):
    others = [f"127.1.{index // 250}.{index % 250 + 1}:1" for index in range(499)]
    shell.run("init --hosts - --workers 4000", stdin="\n".join(["127.0.0.1", *others]).encode())
    shell.run("fleet move machine m0 local")
    shell.start_agents("m0")
    shell.agents["m0"].wait_for("listening on")
    file, lowered = shell.folder / "fleet.toml", shell.folder / "lowered.toml"
    size = 16
    for _ in range(5):
        lowered.write_text(re.sub(f"# {key} .*", f'{key} = "{size} MiB"', file.read_text()))
        said = shell.run("fleet check -f lowered.toml --after fleet.toml", None)
        if shell.last.returncode == 0:
            break
        size = int(re.search(r"the least is (\d+) MiB", said)[1])
    lowered.rename(file)
    shell.agents["m0"].wait_for("changed fleet file")
    assert "took up" in shell.agents["m0"].err.read_text()
    shell.agents["m0"].terminate()
    shell.agents["m0"].finish()
    shell.start_agents("m0")
    shell.agents["m0"].wait_for("listening on")
