"""A machine that boots without a majority of the witnesses still answers its observers."""

import json
import re
from urllib.request import ProxyHandler, build_opener

from conftest import eventually
from test_state import lose


def test_a_machine_that_boots_without_the_witnesses_answers_for_those_that_it_hears(shell):
    shell.boot("--machines 7 --workers 7")
    shell.listener("w6")
    shell.run("send --from w5 --to w6 hello")
    lost = ["m0", "m1", "m2", "m3", "m4"]
    for machine in lost:
        lose(shell, machine)
    shell.start_agents("m4")

    def causes():
        answer = shell.json("silent -m m4", None)
        if answer and answer["coverage"]["reliable_in_view"]:
            assert not answer["coverage"]["reliable"]
            return [entry["cause"] for entry in answer["workers"]]

    eventually(lambda: causes() == ["machine_unheard"] * 5 + ["closed"])
    readers = eventually(lambda: shell.json("freshest w5 -m m4", None)["readers"])
    assert readers[0]["worker"] == "w6"
    eventually(lambda: "w6 on m6 heard from it last" in shell.run("why w5 -m m4", None))

    dashboard = shell.start("dashboard -m m4 --listen 127.0.0.1:0")
    address = eventually(lambda: re.search(r"http://127\.0\.0\.1:\d+", dashboard.text()))[0]

    def view():
        with build_opener(ProxyHandler({})).open(f"{address}/api/fleet") as response:
            return json.load(response)["view"]

    eventually(lambda: view()["quality"] == "in_view")
    assert view()["agent"] == "waiting"
    eventually(lambda: shell.json("status -m m5", None)["coverage"]["machines_heard"] == 2)

    shell.start_agents(*lost[:-1])
    shell.wait_until_all_heard()
    shell.run("send --from w4 --to w6 hello")
