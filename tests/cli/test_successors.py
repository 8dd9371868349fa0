"""History and metrics have the right machine after moves, removals and reused ids."""

import json
import re
import signal
import time
import urllib.request
from datetime import UTC, datetime

import tomllib
from conftest import PATIENCE, eventually
from test_joining import found, join, kill, leave, machines
from test_scrapes import scrape

ID_REST = 15


def history(shell, worker=""):
    return shell.run(f"history {worker} -m m0", None)


def interrupt(shell, name):
    shell.agents[name].send_signal(signal.SIGSTOP)
    eventually(lambda: f"{name} machine_lost" in history(shell))
    shell.agents[name].send_signal(signal.SIGCONT)
    eventually(lambda: f"{name} machine_back" in history(shell))
    shell.wait_until_all_heard()


def id_of(shell, name):
    return tomllib.loads(shell.run("fleet show -m m0"))["machines"][name]["id"]


def was_lost_before(moment, text, name):
    """A busy host may add later losses."""
    lines = "".join(line for line in text.splitlines() if f" {name} machine_lost" in line)
    return any(datetime.fromisoformat(one) < moment for one in re.findall(r"[-\dT:.]+Z", lines))


def test_a_machine_has_neither_outage_nor_name_of_the_last_with_its_id(shell):
    found(shell, "--machines 3")
    join(shell, "first")
    reused = id_of(shell, "first")
    interrupt(shell, "first")
    dashboard = shell.start("dashboard -m m0 --listen 127.0.0.1:0")
    url = eventually(lambda: re.search(r"http://\S+ ", dashboard.text()))[0].strip(" /")
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))

    def members():
        with opener.open(f"{url}/api/members", timeout=PATIENCE) as answer:
            return json.load(answer)

    version = members()["version"]
    leave(shell, "first")
    left = datetime.now(UTC)
    for name in "abcd":
        time.sleep(ID_REST + 2)
        join(shell, name)
        if id_of(shell, name) == reused:
            break
    assert id_of(shell, name) == reused
    eventually(lambda: not was_lost_before(left, history(shell), name))
    eventually(lambda: {"id": reused, "name": name} in members()["machines"])
    assert members()["version"] != version


def test_a_moved_workers_history_has_each_machine_for_its_time_there(shell):
    found(shell, "--machines 3 --workers 2")
    shell.wait_until_all_heard()
    interrupt(shell, "m1")
    interrupt(shell, "m2")
    moved = datetime.now(UTC)
    shell.run("fleet move worker w1 --to m2")
    eventually(lambda: "on m2" in shell.run("why w1 -m m0", None))
    own = history(shell, "w1")
    assert was_lost_before(moved, own, "m1") and not was_lost_before(moved, own, "m2")
    shell.run("fleet move worker w1 --to m1")
    eventually(lambda: "on m1" in shell.run("why w1 -m m0", None))
    own = history(shell, "w1")
    assert was_lost_before(moved, own, "m1") and not was_lost_before(moved, own, "m2")


def test_a_worker_that_outlasts_its_machine_keeps_its_series(shell):
    found(shell, "--machines 4 --workers 1 --metrics --remove-after 5s")
    join(shell, "a")
    shell.run("fleet move worker w0 --to a")
    shell.until(f"publish --as w0 kept -f {shell.fleet()['run_dir']}/a/")
    kill(shell, "a")
    eventually(lambda: all(machines(shell, f"m{n}") == 4 for n in range(4)))
    addresses = [shell.fleet()["machines"][f"m{n}"]["metrics"] for n in range(4)]

    def exported():
        texts = [scrape(address).decode() for address in addresses]
        is_current = all("\nhearsay_machines 4\n" in text for text in texts)
        return is_current and sum("\nhearsay_worker_up{" in text for text in texts)

    eventually(lambda: exported() == 1)
