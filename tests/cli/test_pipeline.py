"""The example pipeline counts each sample exactly once, whatever is done to it under load."""

import shutil
import signal

from conftest import eventually
from pipeline_rig import GATEWAYS, SHARDS, pause

pytest_plugins = ["pipeline_rig"]


def busiest(rig):
    """An aggregator that has shards."""
    names = [name for name in rig.workers if name not in GATEWAYS]
    return max(names, key=lambda name: rig.shards_on(rig.homes[name]))


def test_deploys_and_crashes(rig):
    rig.start()
    with rig.feeding():
        for how in signal.SIGTERM, signal.SIGKILL:
            for name in list(rig.workers):
                rig.stop(name, how)
                rig.worker(name)
                rig.await_writes()
    rig.assert_exact()


def test_scaling_out_and_in(rig, shell):
    rig.start(aggregators=1)
    with rig.feeding():
        for number in 1, 2, 3:
            rig.machine(f"n{number}")
            rig.worker(f"aggregator-{number}", f"n{number}")
        eventually(lambda: rig.shards_on("n0") < SHARDS)
        rig.await_writes()
        for number in 0, 1, 2:
            rig.stop(f"aggregator-{number}", signal.SIGUSR1)
        eventually(lambda: rig.shards_on("n3") == SHARDS)
        shell.run("leave -m n0")
    rig.assert_exact()


def test_a_machine_dies_and_nobody_is_called(rig, shell):
    rig.start()
    with rig.feeding():
        home = rig.homes[busiest(rig)]
        rig.switch_off(home)
        shutil.rmtree(shell.folder / "fleet.state" / home)
    rig.assert_exact()


def test_a_machine_that_was_only_paused_comes_back(rig, shell):
    rig.start()
    with rig.feeding():
        name = busiest(rig)
        paused = shell.agents[rig.homes[name]], rig.workers[name]
        for process in paused:
            pause(process)
        rig.await_writes()
        for process in paused:
            process.send_signal(signal.SIGCONT)
        eventually(lambda: rig.shards_on(rig.homes[name]) > 0)
    rig.assert_exact()


def test_shards_that_were_taken_over_unawares_answer_no_query(rig, shell):
    rig.start(aggregators=1)
    rig.worker("gateway-2", "n0")
    rig.write()
    eventually(lambda: rig.ask("gateway-2", "/query")[0] == 200)
    shell.agents["n0"].kill()
    shell.agents.pop("n0").wait()
    rig.machine("n1")
    rig.worker("aggregator-1", "n1")
    rig.write()
    others = list(shell.agents.values())
    for agent in others:
        pause(agent)
    rig.machine("n0")
    eventually(lambda: "is running" in shell.run("status -m n0", None))
    assert rig.ask("gateway-2", "/query")[0] == 503
    for agent in others:
        agent.send_signal(signal.SIGCONT)
    rig.assert_exact()


def test_every_machine_loses_power(rig):
    rig.start()
    with rig.feeding():
        rig.lose_power()
    rig.assert_exact()


def test_large_tables_are_rewritten_and_can_be_queried_with_no_aggregator(rig):
    rig.start(aggregators=1)
    series = 300_000  # Over 1 MiB for each shard.
    for first_key in range(0, series, 20_000):
        rig.write(first_key=first_key, count=20_000)
    rig.stop("aggregator-0", signal.SIGKILL)
    rig.assert_exact()
    rig.worker("aggregator-0")
    rig.write()
    rig.assert_exact()
    assert rig.query()["Rows"] == series


def test_a_batch_counts_once_and_only_in_its_turn(rig):
    rig.start(aggregators=1)
    lines = b"\xef\xbb\xbfapi.a:5|c\r\napi.a:7|c\n\napi.b:2|c|@0.25\napi.\xff:9|g"
    for _ in range(2):
        assert rig.insist("/write?source=s&batch=1", lines)[0] == 200
    assert rig.ask(GATEWAYS[0], "/write?source=s&batch=3", lines)[0] == 503
    for path, body, words in [
        ("source=s&batch=2", b"api.a:1|c\napi.b:many|c", "api.b:many"),
        ("source=s&batch=2", b"api.c:NaN|g", "NaN"),
        ("source=s&batch=2", b"api.a:1|capi.a:2|c", "a type of"),
        ("source=s&batch=2", b"api.a:1|c|#tagapi.a:2|c", "a type of"),
        ("source=s&batch=2", b"api.a:1|c ", "a type of"),
        ("source=s&batch=2", b"api.a:1|", "a type of"),
        ("source=s&batch=2", b"api.d:1|c|@0", "@0"),
        ("source=s&batch=2", b"api." + b"x" * 200_000 + b":1|c", "1024 bytes"),
        ("source=s&batch=2", b":s:1|c", "key"),
        ("source=s&batch=2", b"api.a:1|c\n" * 53_000, "524288 bytes"),
        ("source=s&batch=0", lines, "counts from 1"),
        ("batch=2", lines, "source=NAME"),
    ]:
        status, text = rig.insist("/write?" + path, body)
        assert status == 400 and words in text
    answer = rig.query("")
    assert (answer["Count"], answer["Sum"], answer["Rows"]) == (4, 20, 3)
    assert rig.query("api.%FF")["Last"] == 9
