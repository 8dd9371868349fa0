"""The example pipeline stays exact when a deploy, scaling or a death meets other trouble."""

import shutil
import signal
import socket
from concurrent.futures import ThreadPoolExecutor

import pytest
from conftest import PATIENCE, eventually
from pipeline_rig import GATEWAYS, SHARDS, pause

pytest_plugins = ["pipeline_rig"]


def settle(rig, aggregators, **options):
    """Returns the aggregators once each has shards, and a first batch is saved."""
    rig.start(aggregators, **options)
    names = [f"aggregator-{number}" for number in range(aggregators)]
    eventually(lambda: rig.has_settled(*names))
    rig.write()
    return names


@pytest.mark.parametrize("end", ["deploy", "crash", "crash of all", "reboot"])
def test_batches_that_wait_unread_count_once(rig, shell, end):
    (name,) = settle(rig, 1)
    pause(rig.workers[name])
    with ThreadPoolExecutor(8) as pool:
        writes = [pool.submit(rig.write, f"source-{number}") for number in range(8)]
        eventually(lambda: shell.json("why shard-0 -m n0", None).get("unread", 0) >= len(writes))
        assert not any(one.done() for one in writes)
        rig.assert_exact()
        if end == "deploy":
            rig.workers[name].terminate()
            rig.workers[name].send_signal(signal.SIGCONT)
            assert rig.workers[name].finish() == 0
        elif end == "reboot":
            rig.switch_off("n0")
            rig.machine("n0")
        else:
            rig.stop(name, signal.SIGKILL)
        for gateway in GATEWAYS if end == "crash of all" else ():
            rig.stop(gateway, signal.SIGKILL)
            rig.worker(gateway)
        rig.worker(name)
    for one in writes:
        one.result()
    rig.write()
    rig.assert_exact()


def test_a_batch_that_a_gateways_end_cuts_short_counts_nothing(rig):
    settle(rig, 1)
    eventually(lambda: rig.port_of(GATEWAYS[0]))
    head = b"POST /write?source=source&batch=2 HTTP/1.1\r\nHost: h\r\nContent-Length: 99\r\n\r\n"
    with socket.create_connection(("127.0.0.1", rig.port_of(GATEWAYS[0])), PATIENCE) as link:
        link.sendall(head + b"api.a:1|c\n")
        link.shutdown(socket.SHUT_WR)
        assert link.recv(12) == b"HTTP/1.1 400"
    with socket.create_connection(("127.0.0.1", rig.port_of(GATEWAYS[0]))) as link:
        link.sendall(head + b"api.a:1|c\n")
        rig.stop(GATEWAYS[0])
    rig.write()
    rig.assert_exact()


def test_a_deploy_within_the_grace_moves_no_shard(rig):
    name, other = settle(rig, 2, grace="1h")
    opened = rig.workers[other].err.read_text().count("is here")
    rig.stop(name)
    rig.assert_exact()
    rig.worker(name)
    rig.write()
    assert rig.workers[other].err.read_text().count("is here") == opened
    rig.assert_exact()


def test_machines_are_replaced_with_and_without_warning(rig, shell):
    warned, lost = settle(rig, 2)
    file = (shell.folder / "fleet.toml").read_bytes()
    with rig.feeding():
        rig.machine("n2")
        rig.stop(warned)
        rig.worker(warned, "n2")
        eventually(lambda: rig.shards_on("n0") == 0)
        shell.run("leave -m n0")
        rig.await_writes()
        rig.switch_off("n1")
        shutil.rmtree(shell.folder / "fleet.state" / "n1")
        rig.machine("n3")
        rig.worker(lost, "n3")
        eventually(lambda: rig.shards_on("n3") > 0)
    rig.assert_exact()
    assert (shell.folder / "fleet.toml").read_bytes() == file


def test_an_aggregator_that_never_heard_the_dead_machine_takes_over(rig):
    settle(rig, 1)
    rig.switch_off("n0")
    rig.machine("n1")
    rig.worker("aggregator-1", "n1")
    rig.write()
    assert rig.shards_on("n1") == SHARDS
    rig.assert_exact()


def test_a_scale_in_while_the_heirs_machine_is_off(rig):
    leaver, heir = settle(rig, 2)
    with rig.feeding():
        rig.switch_off(rig.homes[heir])
        rig.stop(leaver, signal.SIGUSR1)
        rig.machine("n2")
        rig.worker(heir, "n2")
    rig.assert_exact()


@pytest.mark.parametrize("how", [signal.SIGTERM, signal.SIGKILL], ids=lambda how: how.name)
def test_a_scale_in_that_is_cut_short_and_tried_again(rig, shell, how):
    leaver, heir = settle(rig, 2)
    agent = shell.agents[rig.homes[leaver]]
    with rig.feeding():
        # It cannot retire while its agent is paused.
        pause(agent)
        rig.workers[leaver].send_signal(signal.SIGUSR1)
        rig.workers[leaver].wait_for("has stopped: context canceled")
        rig.workers[leaver].send_signal(how)
        rig.workers[leaver].finish()
        agent.send_signal(signal.SIGCONT)
        rig.await_writes()
        rig.worker(leaver)
        eventually(lambda: rig.has_settled(leaver, heir))
        rig.stop(leaver, signal.SIGUSR1)
    rig.assert_exact()


def test_two_scale_in_before_either_hears_of_the_other(rig, shell):
    first, second, _ = settle(rig, 3)
    agent = shell.agents[rig.homes[second]]
    with rig.feeding():
        pause(agent)
        rig.workers[second].send_signal(signal.SIGUSR1)
        rig.stop(first, signal.SIGUSR1)
        agent.send_signal(signal.SIGCONT)
        assert rig.workers[second].finish() == 0
    rig.assert_exact()


def test_a_scale_in_while_a_gateways_agent_is_away(rig, shell):
    leaver, _ = settle(rig, 2)
    home = rig.homes[GATEWAYS[0]]
    with rig.feeding():
        shell.agents[home].terminate()
        shell.agents[home].finish()
        rig.stop(leaver, signal.SIGUSR1)
        rig.machine(home)
    rig.assert_exact()


def test_the_tables_outlast_the_last_aggregator_and_its_machine(rig, shell):
    (name,) = settle(rig, 1)
    rig.stop(name, signal.SIGUSR1)
    rig.assert_exact()
    rig.switch_off("n0")
    shutil.rmtree(shell.folder / "fleet.state" / "n0")
    rig.assert_exact()
    rig.machine("n1")
    rig.worker("aggregator-1", "n1")
    rig.write()
    rig.assert_exact()


def test_a_deploy_with_a_paused_agent_while_the_other_crashes(rig, shell):
    name, other = settle(rig, 2)
    agent = shell.agents[rig.homes[name]]
    with rig.feeding():
        pause(agent)
        rig.stop(other, signal.SIGKILL)
        rig.stop(name)
        agent.send_signal(signal.SIGCONT)
        for one in name, other:
            rig.worker(one)
    rig.assert_exact()


def test_every_machine_loses_power_while_shards_move(rig):
    settle(rig, 1)
    with rig.feeding():
        rig.machine("n1")
        rig.worker("aggregator-1", "n1")
        eventually(lambda: rig.shards_on("n1") > 0)
        rig.lose_power()
    rig.assert_exact()


def test_it_comes_back_by_itself_after_the_fleet_has_removed_its_workers(rig, shell):
    settle(rig, 1, fleet="--remove-after 5s")
    rig.stop(GATEWAYS[0])
    rig.worker(GATEWAYS[0], "n0")
    rig.workers[GATEWAYS[0]].wait_for("running")
    shell.agents["n0"].kill()
    for name in ("aggregator-0", GATEWAYS[0]):
        eventually(lambda: name not in shell.run("members -m m0", None))
    rig.machine("n0")
    rig.write()
    eventually(lambda: rig.ask(GATEWAYS[0], "/query")[0] == 200)
    rig.assert_exact()


def test_it_opens_again_only_once_its_machine_can_take_it(rig, shell):
    (name,) = settle(rig, 1)
    shell.agents["n0"].kill()
    shell.agents["n0"].wait()
    shutil.rmtree(f"{rig.run_dir}/n0")
    rig.workers[name].wait_for(f"opening again: hearsay: cannot read {rig.run_dir}/n0")
    rig.machine("n0")
    rig.write()
    rig.assert_exact()


def test_a_query_that_cannot_be_read_is_refused(rig):
    settle(rig, 1)
    for query in ("prefix=api.a;env=prod", "prefix=disk.90%", "prefix=a&b", "prefix=a&prefix=b"):
        assert rig.insist("/query?" + query)[0] == 400
    assert rig.insist("/write?source=a;b&source=c&batch=1", b"")[0] == 400
