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


def init(shell, machines, workers, more="", code=0):
    hosts = "\n".join(f"127.1.{index // 250}.{index % 250 + 1}" for index in range(machines))
    return shell.run(f"init --hosts - --workers {workers} {more}", code, stdin=hosts.encode())


@pytest.mark.parametrize("machines", [500, 1000])
def test_the_default_bounds_hold_8000_workers(shell, machines):
    init(shell, machines, 8000)
    memory = shell.json("fleet check")["memory"]["agent_memory"]
    assert memory["least_bytes"] <= memory["bytes"] == 256 << 20


def test_the_check_says_the_least_bound_that_it_would_pass(shell):
    init(shell, 2, 40)
    least = shell.json("fleet check")["memory"]["agent_memory"]["least_bytes"] >> 20
    assert f"{least} MiB" in shell.run("fleet check")
    file = shell.folder / "fleet.toml"
    text = file.read_text()
    for size, fits in [(least, True), (least - 1, False)]:
        file.write_text(re.sub("# agent_memory .*", f'agent_memory = "{size} MiB"', text))
        shell.run("fleet check", None)
        assert (shell.last.returncode == 0) == fits


def test_a_refusal_names_both_bounds_and_what_further_workers_take(shell):
    said = init(shell, 1, 64, "--worker-memory 8MiB", None)
    worker, agent = re.findall(r"the least is (\d+) MiB", said)
    each = int(re.search(r"about (\d+) MiB more for each further worker", said)[1])
    init(shell, 1, 84, f"--worker-memory {worker}MiB --agent-memory {int(agent) + 20 * each}MiB")
