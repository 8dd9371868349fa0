"""The example pipeline's totals stay exact when a scale-in or a move meets other trouble."""

import json
import shutil
import signal
import socket
import time

import pytest
from conftest import eventually
from pipeline_rig import INGESTS

LEAVER, OWNER = "aggregator-0", "aggregator-1"

pytest_plugins = ["pipeline_rig"]


def fill(rig, **options):
    rig.start(**options)
    rig.feed(10_000, series=10_000)
    assert rig.tally() == {}
    # A deploy waits until all that was read is confirmed, and only that must survive a crash.
    for name in LEAVER, OWNER:
        deploy(rig, name)


def by_id(shell):
    return [one["worker"] for one in shell.json("members aggregator -m m0")["members"]]


def deploy(rig, name, how=signal.SIGTERM):
    rig.stop(name, how)
    rig.worker(name).wait_for("running")


def reboot_machine_of_owner(rig):
    home = rig.homes[OWNER]
    for process in rig.shell.agents[home], rig.workers[OWNER]:
        process.kill()
        process.finish()
    shutil.rmtree(f"{rig.run_dir}/{home}")
    rig.machine(home, 1)


@pytest.mark.parametrize("crashes", [False, True])
def test_a_scale_in_waits_for_an_owner_whose_machine_is_off(rig, shell, crashes):
    fill(rig)
    rig.destroy_machine_of(OWNER)
    eventually(lambda: shell.cause(OWNER, rig.homes[LEAVER]) == "machine_unheard")
    rig.workers[LEAVER].send_signal(signal.SIGUSR1)
    rig.workers[LEAVER].wait_for("handing over: ")
    if crashes:
        deploy(rig, LEAVER, signal.SIGKILL)
    rig.machine("spare", 1)
    rig.worker(OWNER, "spare", "-take-over").wait_for("running")
    if not crashes:
        assert rig.workers[LEAVER].finish() == 0
    assert "lost" not in rig.tally()


def test_a_hand_over_that_is_cut_short_counts_nothing_twice(rig):
    fill(rig)
    senders = rig.query("pipeline.batches")["Rows"]
    rig.workers[OWNER].send_signal(signal.SIGSTOP)
    rig.workers[LEAVER].send_signal(signal.SIGUSR1)
    eventually(lambda: rig.query("pipeline.batches")["Rows"] == senders + 4)
    assert rig.tally() == {}
    rig.stop(LEAVER, signal.SIGKILL)
    rig.workers[OWNER].send_signal(signal.SIGCONT)
    rig.worker(LEAVER).wait_for("running")
    assert rig.tally() == {}
    deploy(rig, LEAVER)
    assert rig.tally() == {}
    # The keys have other owners at its second try, and the third passes gifts on.
    for name in OWNER, LEAVER, "aggregator-2":
        rig.stop(name, signal.SIGUSR1)
        assert rig.tally() == {}


def test_a_scale_in_that_is_stopped_exits_with_1_and_loses_nothing(rig):
    fill(rig)
    senders = rig.query("pipeline.batches")["Rows"]
    rig.workers[OWNER].send_signal(signal.SIGSTOP)
    rig.workers[LEAVER].send_signal(signal.SIGUSR1)
    eventually(lambda: rig.query("pipeline.batches")["Rows"] > senders)
    rig.workers[LEAVER].terminate()
    assert rig.workers[LEAVER].finish() == 1
    rig.workers[OWNER].send_signal(signal.SIGCONT)
    rig.worker(LEAVER).wait_for("running")
    assert rig.tally() == {}


def test_the_last_aggregator_stays_until_another_keeps_its_table(rig):
    fill(rig)
    for number in range(1, 6):
        rig.stop(f"aggregator-{number}", signal.SIGUSR1)
    rig.workers[LEAVER].terminate()
    rig.workers[LEAVER].wait_for("it stays")
    rig.worker(OWNER).wait_for("running")
    assert rig.workers[LEAVER].finish() == 0
    rig.worker(LEAVER).wait_for("running")
    assert rig.tally() == {}


def test_a_second_leaver_waits_for_a_hand_over_that_it_had_not_heard_of(rig, shell):
    fill(rig, settings="--delivery-timeout 1min --silence-threshold 1min")
    second, *_, first = by_id(shell)
    agent = shell.agents[rig.homes[second]]
    agent.send_signal(signal.SIGSTOP)
    for name in second, first:
        rig.workers[name].send_signal(signal.SIGUSR1)
    time.sleep(1)
    agent.send_signal(signal.SIGCONT)
    assert rig.workers[first].finish() == rig.workers[second].finish() == 0
    assert rig.tally() == {}


def test_a_leaver_that_waits_for_its_turn_drops_the_gifts_of_a_failed_try(rig, shell):
    fill(rig, settings="--delivery-timeout 1min --silence-threshold 1min")
    leaver, owner, other, *_ = by_id(shell)
    senders = rig.query("pipeline.batches")["Rows"]
    rig.workers[owner].send_signal(signal.SIGSTOP)
    rig.workers[leaver].send_signal(signal.SIGUSR1)
    eventually(lambda: rig.query("pipeline.batches")["Rows"] == senders + 4)
    rig.stop(leaver, signal.SIGKILL)
    rig.workers[owner].send_signal(signal.SIGCONT)
    rig.worker(leaver).wait_for("running")

    # Each asks to leave before it can hear of the other, and then waits for the ingest.
    both = leaver, other
    held = [*(shell.agents[rig.homes[name]] for name in both), rig.workers[INGESTS[0]]]
    for process in held:
        process.send_signal(signal.SIGSTOP)
    for name in both:
        rig.workers[name].send_signal(signal.SIGUSR1)
    for process in held:
        time.sleep(1)
        process.send_signal(signal.SIGCONT)
    assert [rig.workers[name].finish() for name in both] == [0, 0]
    assert rig.tally() == {}


def test_a_leaver_keeps_a_table_that_has_no_other_keeper(rig):
    fill(rig, flags="-give-up 1m")
    for number in range(2, 6):
        rig.stop(f"aggregator-{number}", signal.SIGUSR1)
    rig.workers[INGESTS[0]].send_signal(signal.SIGSTOP)
    rig.workers[LEAVER].send_signal(signal.SIGUSR1)
    time.sleep(3)  # A keeper that is not needed lets go after one.
    deploy(rig, OWNER, signal.SIGKILL)
    rig.workers[INGESTS[0]].send_signal(signal.SIGCONT)
    assert rig.workers[LEAVER].finish() == 0
    assert rig.tally() == {}


def test_nothing_waits_at_an_ingest_for_an_aggregator_that_moves(rig):
    rig.start()
    rig.stop(LEAVER, signal.SIGUSR2)
    rig.feed(10_000)
    eventually(lambda: sum(one["accepted"] for one in rig.stats()) == rig.sent)
    rig.stop(INGESTS[0])
    rig.worker(INGESTS[0], "m4").wait_for("running")
    rig.worker(LEAVER, "m4").wait_for("running")
    assert "lost" not in rig.tally()


def test_a_scale_in_waits_for_an_ingest_whose_agent_is_away(rig, shell):
    fill(rig, flags="-give-up 1m", settings="--delivery-timeout 1min")
    home = rig.homes[INGESTS[0]]
    shell.agents[home].terminate()
    shell.agents[home].finish()
    rig.feed(2_000)
    rig.workers[LEAVER].send_signal(signal.SIGUSR1)
    time.sleep(4)
    shell.start_agents(home)
    assert rig.workers[LEAVER].finish() == 0
    assert rig.tally() == {}


def test_the_coordinator_orders_a_start_after_a_reboot(rig):
    rig.start()
    reboot_machine_of_owner(rig)
    rig.obey(f"start {OWNER}")


def test_a_coordinator_that_never_heard_a_machine_orders_a_take_over(rig):
    rig.start()
    rig.stop("coordinator")
    rig.destroy_machine_of(OWNER)
    rig.machine("spare", 1)
    rig.worker("coordinator", "spare", "-give-up 3s")
    rig.obey(f"take-over {OWNER}")


def test_counters_are_summed_by_their_values_and_rates(rig):
    rig.start()
    with socket.create_connection(("127.0.0.1", rig.port(INGESTS[0], "statsd"))) as link:
        link.sendall(b"api.a:5|c\napi.a:7|c\napi.b:2|c|@0.25\napi.c:9|g\napi.d:1|c|@0\n")
    rig.sent = 4
    assert rig.tally() == {}
    assert rig.query()["Sum"] == [20, 20]
    rig.workers[INGESTS[0]].wait_for("api.d:1|c|@0")


def test_the_last_aggregator_is_deployed_with_an_empty_table(rig):
    rig.start(aggregators=2)
    rig.stop(LEAVER, signal.SIGUSR1)
    deploy(rig, OWNER)


def test_a_successor_owns_its_keys_once_it_says_that_it_runs(rig, shell):
    rig.start(aggregators=2)
    for _ in range(3):
        deploy(rig, LEAVER, signal.SIGUSR2)
        members = shell.json(f"members aggregator -m {rig.homes[LEAVER]}")["members"]
        assert not any(one["draining"] for one in members)


def test_a_stopped_ingest_reads_for_as_long_as_lines_arrive(rig):
    rig.start(aggregators=2, flags="-give-up 1m")
    ingest = rig.workers[INGESTS[0]]
    with socket.create_connection(("127.0.0.1", rig.port(INGESTS[0], "statsd"))) as link:
        link.sendall(b"api.a:1|c\n")
        eventually(lambda: rig.stats()[0]["accepted"])
        ingest.terminate()
        for _ in range(20):
            link.sendall(b"api.a:1|c\n" * 100)
            time.sleep(0.1)
    assert ingest.finish() == 0
    rig.sent = 2_001
    rig.worker(INGESTS[0]).wait_for("running")
    assert rig.tally() == {}


def test_an_ingest_that_cuts_a_line_short_says_so(rig):
    rig.start(aggregators=2)
    ingest = rig.workers[INGESTS[0]]
    with socket.create_connection(("127.0.0.1", rig.port(INGESTS[0], "statsd"))) as link:
        link.sendall(b"api.a:1|c\napi.a:1|c")
        eventually(lambda: rig.stats()[0]["accepted"])
        ingest.terminate()
        assert ingest.finish() == 1


def test_a_stopped_ingest_reads_the_clients_that_it_had_not_accepted(rig):
    rig.start(aggregators=2, flags="-give-up 1m")
    for _ in range(5):
        ingest, port = rig.workers[INGESTS[0]], rig.port(INGESTS[0], "statsd")
        ingest.send_signal(signal.SIGSTOP)
        for _ in range(120):
            with socket.create_connection(("127.0.0.1", port)) as link:
                link.sendall(b"api.a:1|c\n")
            rig.sent += 1
        ingest.terminate()
        ingest.send_signal(signal.SIGCONT)
        assert ingest.finish() == 0
        rig.worker(INGESTS[0]).wait_for("running")
    assert rig.tally() == {}


def test_the_late_roll_of_a_try_that_crashed_voids_no_later_gifts(rig, shell):
    fill(rig, aggregators=3)
    rig.stop("aggregator-2", signal.SIGUSR1)
    rig.stop(LEAVER)
    # As from a try before that scale-in, whose channel was slower.
    roll = json.dumps(dict.fromkeys(range(64), True))
    sent = f"send -f {rig.run_dir} --as {LEAVER} --to {OWNER} --timeout 50s '{roll}'"
    shell.run(sent, None)
    rig.worker(LEAVER).wait_for("running")
    assert rig.tally() == {}
    rig.workers[OWNER].wait_for("that hand-over is not under way")


@pytest.mark.parametrize("loses_log", [False, True])
def test_an_ingest_counts_what_several_predecessors_lost(rig, shell, loses_log):
    rig.start(aggregators=2, flags="-batch 1", settings="--delivery-timeout 1min")
    rig.feed(1_000)
    eventually(lambda: rig.stats()[0]["fates"] == {"delivered": 2_000})
    rig.stop(OWNER)
    accepted = 1_000
    for count in 2_000, 0, 1_000, 1_000:
        for _ in range(count // 1_000):
            rig.feed(1_000)  # All of it goes to the first ingest.
        accepted += count
        eventually(lambda all_read=accepted: rig.stats()[0]["accepted"] == all_read)
        eventually(lambda: rig.unread(OWNER) >= rig.sent - 1_000)
        if loses_log and count == 0:
            (shell.folder / f"{INGESTS[0]}.sent").unlink()
        deploy(rig, INGESTS[0], signal.SIGKILL)
        accepted = 0
    reboot_machine_of_owner(rig)
    fates = {"unknown": 2_000, "uncounted_ranges": 1} if loses_log else {"unknown": 4_000}
    assert eventually(lambda: rig.stats()[0]["fates"]) == fates


def end_is_held_up(rig, name, how=signal.SIGTERM):
    rig.workers[name].send_signal(how)
    rig.workers[name].wait_for("it stays until another")
    assert rig.workers[name].poll() is None
    return rig.workers[name]


def test_an_aggregator_whose_agent_is_paused_does_not_count_on_keepers_that_have_gone(rig, shell):
    fill(rig, aggregators=3)
    agent = shell.agents[rig.homes[LEAVER]]
    agent.send_signal(signal.SIGSTOP)
    for keeper in OWNER, "aggregator-2":
        deploy(rig, keeper, signal.SIGKILL)
    leaver = end_is_held_up(rig, LEAVER)
    agent.send_signal(signal.SIGCONT)
    assert leaver.finish() == 0
    rig.worker(LEAVER).wait_for("running")
    assert rig.tally() == {}


def test_the_last_keeper_of_a_dead_aggregator_stays_for_its_successor(rig):
    fill(rig, aggregators=3)
    rig.destroy_machine_of(OWNER)
    deploy(rig, "aggregator-2")
    keeper = end_is_held_up(rig, LEAVER)
    rig.machine("spare", 1)
    rig.worker(OWNER, "spare", "-take-over").wait_for("running")
    assert keeper.finish() == 0
    rig.worker(LEAVER).wait_for("running")
    assert "lost" not in rig.tally()


def test_a_lone_aggregator_stays_for_first_samples_that_it_reads_as_it_leaves(rig, shell):
    rig.start(aggregators=1, settings="--delivery-timeout 1min")
    agent = shell.agents[rig.homes[INGESTS[0]]]
    leaver = rig.workers[LEAVER]
    leaver.wait_for("running")
    agent.send_signal(signal.SIGSTOP)
    rig.feed(1_000)
    eventually(lambda: rig.stats()[0]["accepted"] == 1_000)
    leaver.send_signal(signal.SIGUSR2)
    eventually(lambda: shell.json("members aggregator -m m0", None)["members"][0]["draining"])
    agent.send_signal(signal.SIGCONT)
    leaver.wait_for("it stays until another")
    rig.machine("n1", 1)
    rig.worker(OWNER, "n1")
    assert leaver.finish() == 0
    rig.worker(LEAVER).wait_for("running")
    assert rig.tally() == {}


def test_a_stopped_ingest_exits_with_1_if_a_batch_fails_after_it_has_left(rig):
    rig.start(aggregators=3)
    rig.stop(OWNER)
    rig.feed(1_000)
    eventually(lambda: rig.stats()[0]["accepted"] == 1_000 and rig.unread(OWNER))
    ingest = rig.workers[INGESTS[0]]
    ingest.terminate()
    time.sleep(0.3)
    reboot_machine_of_owner(rig)
    # On a busy host it may have stopped waiting before that.
    assert ingest.finish() == 1 or "ended as" not in ingest.err.read_text()


def test_a_query_counts_just_the_samples_that_an_ingest_took(rig):
    rig.start(aggregators=2)
    long_line = b"pay." + b"x" * 200_000 + b":1|c\n"
    with socket.create_connection(("127.0.0.1", rig.port(INGESTS[0], "statsd"))) as link:
        link.sendall(b"pay.a:7|c\n" + long_line + b"pipeline.late:1|c\ncaf\xe9:7|c\n")
    eventually(lambda: rig.query("caf%E9")["Count"] == rig.query("pay.")["Count"] == [1, 1])
    assert rig.query("p")["Count"] == [1, 1]
    assert rig.query("")["Sum"] == [14, 14]
    assert rig.stats()[0]["accepted"] == 2
