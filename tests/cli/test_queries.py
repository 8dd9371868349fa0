"""`knows`, `freshest`, `silent`, `watch` and `why`."""

import json
import shutil
import signal
import subprocess

import pytest
from conftest import BIN, eventually


def test_knows_and_freshest_follow_a_message(shell):
    shell.boot("--machines 3 --workers 3")
    receiver = shell.listener("w1", "--json")
    shell.listener("w2")
    assert "w1 knows of w0: nothing" in shell.run("knows w1 w0", 1)
    assert "No holder of w0" in shell.run("freshest w0", 1)
    shell.run("send --from w0 --to w1 hello")
    stamp = json.loads(receiver.text())["stamp"]

    eventually(lambda: shell.json("knows w1 w0 -m m2", None)["stamp"] == stamp)
    eventually(lambda: shell.json("knows w0 -m m2", None)["stamp"])
    group = shell.json("knows w0 --group w1,w2 -m m2", 1)
    assert (group["least"], group["most"], group["lagging"]) == (None, stamp, ["w2"])

    eventually(lambda: shell.json("freshest w0 -m m2", None)["readers"])
    answer = shell.json("freshest w0 -m m2")
    assert (answer["holders"][0]["worker"], answer["holders"][0]["stamp"]) == ("w1", stamp)
    assert (answer["readers"][0]["worker"], answer["readers"][0]["send_count"]) == ("w1", 1)
    named = shell.json(f"freshest w0 --incarnation {stamp['incarnation']} -m m2")
    assert (named["readers"][0]["worker"], named["earlier"]) == ("w1", None)
    assert "No holder of w0" in shell.run("freshest w0 --incarnation 1 -m m2", 1)
    assert shell.run("freshest -m m2").splitlines()[1].split()[:3] == ["w0", "w1", "w1"]
    assert shell.json("freshest w0 -m m2 --exclude w1", 1)["holders"] == []
    assert "w1 on m1 heard from it last" in shell.run("why w0 -m m2", 1)

    shell.listener("w0")
    eventually(lambda: shell.json("freshest w0 --previous", None)["readers"])
    assert shell.json("freshest w0 --previous")["readers"][0]["worker"] == "w1"
    why = shell.json("why w0", None)
    assert (why["readers"], why["previous"]["readers"][0]["worker"]) == ([], "w1")
    assert "w1 on m1 heard from an earlier incarnation last" in shell.run("why w0", None)
    assert "of an earlier incarnation" in shell.run("freshest w0")
    assert "(an earlier one)" in shell.run("freshest").splitlines()[1]


def test_a_last_reader_that_goes_silent_is_still_named(shell):
    shell.boot("--machines 3 --workers 3")
    reader = shell.listener("w1")
    shell.run("send --from w0 --to w1 hello")
    eventually(lambda: shell.json("why w0 -m m2", None)["readers"])
    assert shell.json("why w0 -m m2", None)["lost_reader"] is None
    reader.kill()
    assert eventually(lambda: shell.json("why w0 -m m2", None)["lost_reader"])["worker"] == "w1"
    for command in ["why", "freshest"]:
        assert "w1 on m1 read the last known message" in shell.until(f"{command} w0 -m m2", 1)


def test_silent_and_why_name_each_cause(shell):
    def causes():
        listed = shell.json("silent -m m0", None)["workers"]
        return {entry["worker"]: entry["cause"] for entry in listed}

    shell.boot("--machines 3 --workers 6")
    workers = {name: shell.listener(name) for name in ["w0", "w1", "w2", "w3", "w4"]}
    workers["w1"].kill()
    workers["w3"].terminate()
    workers["w4"].send_signal(signal.SIGSTOP)
    expected = {"w1": "crashed", "w3": "closed", "w4": "stalled", "w5": "never_started"}
    eventually(lambda: causes() == expected)
    assert "stalled" in shell.run("silent", 1)
    assert "w0 is alive on m0" in shell.run("why w0")
    for worker, cause in expected.items():
        assert cause.replace("_", " ") in shell.run(f"why {worker}", 1)
    assert "w0" in shell.until("silent --state", 1)

    shell.agents["m2"].kill()
    eventually(lambda: causes().get("w2") == "machine_unheard")
    assert "its machine m2 is not heard" in shell.run("why w2", 1)
    shell.agents["m1"].kill()
    assert "not reliable" in shell.until("silent", 4)


def test_silent_succeeds_when_all_show_life(shell):
    shell.boot("--workers 1")
    shell.listener("w0")
    assert "No worker has been silent for 2 s" in shell.until("silent --for 2s")


def test_watch_prints_the_changes_of_the_chosen_worker(shell):
    shell.boot("--machines 2")
    watch = shell.start("watch w1 -m m0 --json")
    watch.wait_for("Watching from m0")
    shell.listener("w0")
    worker = shell.listener("w1")
    for number, words in [
        (signal.SIGSTOP, "stalled"),
        (signal.SIGCONT, "came_back"),
        (signal.SIGKILL, "crashed"),
    ]:
        worker.send_signal(number)
        watch.wait_for(words)
    shell.listener("w1")
    watch.wait_for("restarted")
    watch.send_signal(signal.SIGINT)
    assert watch.finish() == 0
    changes = [json.loads(line) for line in watch.text().splitlines()]
    assert {change["worker"] for change in changes} == {"w1"}
    # A worker that is slow to start for the first time is flagged before it does.
    if (changes[0]["change"], changes[0]["cause"]) == ("went_silent", "never_started"):
        del changes[0]
    assert [change["change"] for change in changes] == [
        "started",
        "went_silent",
        "came_back",
        "went_silent",
        "restarted",
    ]


def test_watch_ends_after_its_count(shell):
    shell.boot("--workers 1")
    worker = shell.listener("w0")
    watch = shell.start("watch --json --count 1")
    watch.wait_for("Watching from m0")
    worker.kill()
    assert watch.finish() == 0
    assert json.loads(watch.text())["change"] == "went_silent"


def test_watch_says_when_its_own_agent_is_gone_and_back(shell):
    shell.boot("")
    watch = shell.start("watch")
    watch.wait_for("Watching from m0")
    shell.agents["m0"].kill()
    shell.agents["m0"].wait()
    eventually(lambda: "not reliable" in watch.err.read_text().splitlines()[-1])
    shell.start_agents("m0")
    eventually(lambda: "reliable again" in watch.err.read_text().splitlines()[-1])


def test_an_empty_name_is_not_taken_for_none(shell):
    shell.boot("")
    assert 'no worker named ""' in shell.run("freshest ''", 2)
    assert 'no machine named ""' in shell.run("status --route ''", 2)


def test_why_and_status_show_a_stuck_channel_and_a_backlog(shell):
    def send_lines(lines):
        process = shell.start("send --from w0 --to w1 --timeout 1h", stdin=subprocess.PIPE)
        process.stdin.write(lines)
        process.stdin.close()
        return process

    shell.boot("--machines 2 --delivery-timeout 1h")
    sender = send_lines(b"a\nb\nc\n")
    eventually(lambda: "with 3 messages: w1 is not running" in shell.run("why w0", None))
    assert "receiver_not_running" in shell.run("status -m m0")
    receiver = shell.listener("w1")
    assert sender.finish() == 0

    receiver.send_signal(signal.SIGSTOP)
    send_lines(b"d\ne\n")
    eventually(lambda: "It has 2 unread messages" in shell.run("why w1", None))
    assert "2 unread messages" in shell.run("status -m m1 --safe-to-stop", 1)


def test_an_asker_whose_clock_is_not_the_agents_is_refused(shell):
    if subprocess.run(["unshare", "-T", "true"], capture_output=True, check=False).returncode != 0:
        pytest.skip("it needs a time namespace")
    shell.boot("--machines 1 --workers 1")
    ask = f"{BIN / 'hearsay'} silent -m m0"
    assert "w0" in shell.run(f"-T {ask}", 1, program=shutil.which("unshare"))
    refusal = shell.run(f"-T --boottime -5 {ask}", 4, program=shutil.which("unshare"))
    assert "time namespace" in refusal


def test_a_worker_that_the_agent_lacks_is_not_denied_its_holders(shell):
    shell.run("init --machines 2 --workers 1 --max-message-bytes 1KiB --agent-memory 40MiB")
    text = (shell.folder / "fleet.toml").read_text().replace('"40 MiB"', '"1 GiB"')
    roomy = shell.folder / "roomy.toml"
    roomy.write_text(text + 'far = { id = 30000, machine = "m1" }\n')
    shell.start_agents("m0")
    shell.agents["m1"] = shell.start("agent -f roomy.toml -m m1")
    eventually(lambda: "no room for 1 worker, such as #30000" in shell.until("freshest", 4))
    [line] = [line for line in shell.last.stdout.decode().splitlines() if line.startswith("#")]
    assert "not reliable" in line
    for query in ("silent", "health", "why w0"):
        eventually(lambda: "such as #30000" in shell.run(query, 4))


def test_why_says_when_its_holders_are_not_reliable(shell):
    shell.boot("--machines 1 --workers 1")
    eventually(lambda: "not reliably known" not in shell.run("why w0", None))
    shell.agents["m0"].send_signal(signal.SIGSTOP)
    eventually(lambda: "not reliably known" in shell.run("why w0", None))
    assert not shell.json("why w0", 4)["reliable"]


@pytest.mark.parametrize("homes", [["m3"], ["m3", "m0"]])
def test_restarts_count_from_a_move_even_before_the_next_start(shell, homes):
    shell.run("init --machines 4 --workers 1")
    shell.start_agents("m0", "m1", "m2")
    for _ in range(3):
        shell.until("receive --as w0 --timeout 10ms")
    eventually(lambda: shell.json("why w0 -m m1", None).get("restarts") == 2)
    for home in homes:
        shell.run(f"fleet move worker w0 --to {home}")
    eventually(lambda: shell.json("why w0 -m m1", None)["restarts"] == 0)
    eventually(lambda: shell.json("silent -m m1", None)["workers"])
    assert json.loads(shell.last.stdout)["workers"][0]["restarts"] == 0
