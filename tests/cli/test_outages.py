"""What the program and the metrics say while machines are lost, or a file is refused."""

import re
import time

from conftest import eventually
from test_scrapes import scrape


def metrics(shell, *machines):
    return "".join(scrape(shell.fleet()["machines"][name]["metrics"]).decode() for name in machines)


def test_with_most_machines_off_the_rest_answer_for_themselves_and_name_the_others(shell):
    shell.boot("--machines 5 --workers 4 --metrics")
    for worker in ["w1", "w2", "w3"]:
        shell.listener(worker)
    shell.run("send --from w0 --to w1 hello")
    for machine in ["m2", "m3", "m4"]:
        shell.agents[machine].kill()

    def in_view(command):
        answer = shell.json(command + " -m m0", 4)
        assert not answer["coverage"]["reliable"]
        return answer["coverage"]["reliable_in_view"] and answer

    report = r"(?s)^3 of 5 machines are unheard: m2, m3, m4\.\n.*\n- +m4 +machine_unheard"
    eventually(
        lambda: re.search(report + ".*right for the 2 of 5", shell.run("health -m m0", None))
    )
    lost = eventually(lambda: in_view("health"))["unheard_machines"]
    assert [one["machine"] for one in lost] == ["m2", "m3", "m4"]
    causes = {
        one["worker"]: one["cause"] for one in eventually(lambda: in_view("silent"))["workers"]
    }
    assert [causes[f"w{n}"] for n in (0, 2, 3)] == ["closed", "machine_unheard", "machine_unheard"]
    assert eventually(lambda: in_view("freshest w0"))["holders"][0]["worker"] == "w1"
    named = r'hearsay_machine_unheard{machine="(\w+)"}'
    eventually(lambda: sorted(re.findall(named, metrics(shell, "m0", "m1"))) == ["m2", "m3", "m4"])

    shell.agents["m1"].kill()
    eventually(lambda: shell.json("health -m m0", 4)["coverage"]["machines_heard"] == 1)
    assert not in_view("silent")
    output = shell.run("health -m m0", 4)
    assert "the fault may be on this machine" in output and "are unheard" not in output


def test_a_file_counts_as_refused_for_as_long_as_it_is_in_place(shell):
    shell.boot("--metrics")
    address = shell.fleet()["machines"]["m0"]["metrics"]
    files = [shell.folder / "fleet.toml", shell.folder / shell.fleet()["key_file"]]
    good = [file.read_text() for file in files]
    for file, text, count in zip(2 * files, ["a typo", "a typo", *good], [1, 2, 1, 0]):
        file.write_text(text)
        eventually(lambda: b"\nhearsay_files_refused %d\n" % count in scrape(address))  # noqa: B023


def test_a_crash_is_not_put_on_the_machine_that_its_worker_has_moved_to(shell):
    shell.boot("--machines 3")
    shell.listener("w1").kill()
    eventually(lambda: shell.cause("w1") == "crashed")
    assert not shell.json("why w1 -m m0", None)["moved_since"]
    shell.run("fleet move worker w1 --to m2")
    eventually(lambda: shell.json("why w1 -m m0", None)["machine"] == "m2")
    for command in ["why w1", "health", "silent"]:
        assert re.search(r"m2 \(moved there since\) +crashed", shell.run(command + " -m m0", None))


def test_an_end_is_not_held_against_a_worker_that_has_moved_to_an_unheard_machine(shell):
    shell.boot("--machines 3")
    shell.listener("w1").kill()
    eventually(lambda: shell.cause("w1") == "crashed")
    shell.run("fleet move worker w1 --to m2")
    until = time.monotonic() + 4
    while time.monotonic() < until:
        assert shell.cause("w1") == "crashed"
    shell.agents["m2"].kill()
    eventually(lambda: shell.cause("w1") == "machine_unheard")
    assert "crashed" not in shell.run("silent -m m0", None)


def test_history_shows_when_its_own_agent_was_away(shell):
    shell.boot("--machines 3")
    shell.agents["m0"].kill()
    shell.agents["m0"].finish()
    # A shorter absence is no gap, though m1, which counts from the last bulletin, may see one.
    time.sleep(1)
    eventually(lambda: "m0 machine_lost" in shell.run("history -m m1", None))
    shell.start_agents("m0")
    gap = r"(?s)m0 machine_lost[^\n]*this agent was away.*m0 machine_back[^\n]*the gap ends"
    eventually(lambda: re.search(gap, shell.run("history w1 -m m0", None)))
