"""`health`, `history`, `purge` and `send --expires`."""

import json
import re
import signal
import subprocess
import time

from conftest import eventually


def start_sending(shell, sender, count, options=""):
    line = f"send --from {sender} --to w1 --timeout 1h --json {options}"
    process = shell.start(line, stdin=subprocess.PIPE)
    process.stdin.write(b"a line of some length, so that the queue spills\n" * count)
    process.stdin.close()
    return process


def pause_reader(shell):
    reader = shell.listener("w1")
    reader.send_signal(signal.SIGSTOP)
    return reader


def wait_for_unread(shell, count):
    eventually(lambda: shell.json("why w1", None)["queue"]["unread"] == count)


def test_a_backlog_shows_with_who_fills_it(shell):
    shell.boot("--machines 2 --workers 6")
    pause_reader(shell)
    for sender, count in {"w0": 400, "w2": 300, "w3": 200, "w4": 100}.items():
        start_sending(shell, sender, count)
    eventually(lambda: "w0 (400), w2 (300), w3 (200) and 1 more" in shell.run("health", None))
    assert "filled by w0 (400)" in shell.run("why w1 -m m0", 1)
    assert "It feeds the backlog of w1: 300 of 1000" in shell.run("why w2 -m m1", None)
    eventually(lambda: "It feeds the backlog of w1: 100 of" in shell.run("why w4 -m m0", None))


def test_a_crash_loop_is_flagged_although_the_worker_is_up(shell):
    # A busy host can truly stall the reader for a second, and its history would say so.
    shell.boot("--machines 2 --workers 2 --silence-threshold 60s")
    shell.listener("w0")
    reader = shell.listener("w1")
    shell.until("health")
    for _ in range(3):
        reader.kill()
        eventually(lambda: shell.cause("w1") == "crashed")
        reader = shell.listener("w1")
    assert shell.json("health -m m0", 1)["crash_loops"][0]["crashes"] == 3
    assert "in a crash loop: 3 crashes" in shell.run("why w1 -m m0", 1)
    shell.agents["m1"].kill()
    history = eventually(
        lambda: "machine_lost" in (text := shell.run("history w1 -m m0", None)) and text
    )
    when = r"\d{4}-\d\d-\d\dT[\d:.]+Z"
    kinds = re.findall(rf"(?m)^{when} \w+ (\w+)(?: (\d+) times since {when})?$", history)
    assert sorted(kinds) == [("crashed", "3"), ("machine_lost", ""), ("restarted", "3")]


def test_slow_messages_are_put_down_to_their_reader_or_a_starved_agent(shell):
    shell.boot("--machines 2 --workers 2")
    reader = shell.listener("w1")
    sender = shell.start("send --from w0 --to w1 --timeout 1h", stdin=subprocess.PIPE, bufsize=0)

    def is_named_while_pausing(process, words):
        process.send_signal(signal.SIGSTOP)
        for _ in range(12):
            sender.stdin.write(b"a line\n")
            time.sleep(0.05)
        process.send_signal(signal.SIGCONT)
        time.sleep(0.2)
        return words in shell.run("why w0 -m m0", None)

    eventually(lambda: is_named_while_pausing(reader, "mostly for the reader"))
    slow = shell.json("health -m m0", 1)["slow"][0]
    assert (slow["sender"], slow["receiver"], slow["holdup"]) == ("w0", "w1", "reader")
    eventually(lambda: is_named_while_pausing(shell.agents["m1"], "m1 is kept from running"))
    assert re.search(r"machine m1 +\d+% .* a starved machine", shell.run("health -m m0", None))


def test_a_lost_machine_is_one_row_after_the_crashes(shell):
    shell.boot("--machines 3 --workers 6")
    listeners = [shell.listener(f"w{number}") for number in range(6)]
    shell.until("health -m m0")
    listeners[5].kill()
    shell.agents["m1"].kill()
    rows = r"FOR\nw5 +m2 +crashed .*\n2 workers +m1 +machine_unheard "
    eventually(lambda: re.search(rows, shell.run("health -m m0", None)))
    assert len(shell.json("health -m m0", None)["silent"]) == 3


def test_messages_expire_while_their_reader_is_paused(shell):
    shell.boot("--machines 2")
    reader = pause_reader(shell)
    sender = start_sending(shell, "w0", 100_000, "--expires 1s")
    assert sender.finish() == 1
    assert json.loads(sender.text())["not_delivered"] == 100_000
    wait_for_unread(shell, 0)
    reader.send_signal(signal.SIGCONT)
    shell.run("send --from w0 --to w1 --expires 1h fresh")
    assert reader.text() == "w0: fresh\n"
    assert "30 days" in shell.run("send --from w0 --to w1 --expires 800h x", 2)


def test_purge_drops_by_sender_and_by_age(shell):
    shell.boot("--machines 2 --workers 3")
    reader = pause_reader(shell)
    stale, kept = start_sending(shell, "w0", 100_000), start_sending(shell, "w2", 10)
    wait_for_unread(shell, 100_010)
    assert "Purged 0 messages" in shell.run("purge w1 --older-than 1h")
    assert shell.json("purge w1 --from w0")["purged"] == 100_000
    assert stale.finish() == 1
    assert json.loads(stale.text())["not_delivered"] == 100_000
    wait_for_unread(shell, 10)
    reader.send_signal(signal.SIGCONT)
    assert kept.finish() == 0
    assert [line[:3] for line in reader.text().splitlines()] == 10 * ["w2:"]


def test_purge_names_what_is_wrong(shell):
    shell.boot("")
    assert "Purged 0" in shell.run("purge w1")
    assert "no worker named" in shell.run("purge nobody", 2)
    assert "no worker named" in shell.run("purge w1 --from nobody", 2)
    shell.listener("w1")
    shell.agents["m0"].send_signal(signal.SIGSTOP)
    assert "the purge is in force" in shell.run("purge w1 --timeout 100ms", 5)


def test_an_optional_worker_comes_and_goes_without_an_incident(shell):
    shell.run("init --workers 1")
    shell.run("fleet mark optional w0")
    shell.start_agents("m0")
    shell.wait_until_all_heard()
    for _ in range(2):
        shell.listener("w0").terminate()
        eventually(lambda: shell.cause("w0") == "closed")
    assert "It is optional" in shell.run("why w0")
    assert "No incident" in shell.run("history")


def test_a_machine_that_lacks_the_file_of_a_move_blames_the_new_home(shell):
    shell.run("init --machines 4 --workers 2")
    (shell.folder / "late.toml").write_text((shell.folder / "fleet.toml").read_text())
    shell.run("fleet move worker w1 --to m2")
    shell.agents["m0"] = shell.start("agent -m m0 -f late.toml")
    shell.start_agents("m1", "m2", "m3")
    shell.wait_until_all_heard()
    shell.listener("w1")
    assert "w1 is alive on m2" in shell.run("why w1 -m m0 -f late.toml", None)
    shell.agents["m2"].kill()
    eventually(lambda: shell.cause("w1") == "machine_unheard")
    for command in ["why w1", "health", "silent", "history w1"]:
        line = f"{command} -m m0 -f late.toml"
        eventually(lambda: "m2" in shell.run(line, None))  # noqa: B023
        assert "m1" not in shell.last.stdout.decode()
