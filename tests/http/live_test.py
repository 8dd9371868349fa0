"""The page and the metrics over a real fleet of 3 machines, where worker i is on machine i % 3."""

import itertools
import os
import re
import signal
import subprocess
from urllib.error import URLError
from urllib.request import ProxyHandler, build_opener

import pytest
import tomllib
from live_fleet import LiveFleet

ID_OF = """
const [name, done] = arguments;
import("/model.js").then(({ model }) => done(model.byName.get(name).id));
"""

KEEP_TITLES = """
window.titles = [];
new MutationObserver(() => titles.push(document.title))
  .observe(document.querySelector("title"), { childList: true });
"""

OPACITY = """
const of = (node) => (node ? getComputedStyle(node).opacity * of(node.parentElement) : 1);
return of(arguments[0]);
"""


def scrape(fleet, path, machine="m0"):
    address = tomllib.loads(fleet.file.read_text())["machines"][machine]["metrics"]
    try:
        return build_opener(ProxyHandler({})).open(f"http://{address}{path}").read().decode()
    except URLError as error:
        return str(error)


@pytest.fixture
def fleet(page, tmp_path):
    with LiveFleet(tmp_path, machines=3, workers=12) as running:
        page.until(lambda: scrape(running, "/ready") == "ready\n", "m0 getting ready")
        running.workers = [running.start_workers([number]) for number in range(11)]
        dashboard, url = running.start_dashboard()
        page.get(url)
        page.shows("#total-alive", "11 / 12")
        yield running
        page.get("about:blank")
        dashboard.terminate()
        assert dashboard.wait() == 0


def test_causes_and_last_readers(page, fleet):
    page.shows("#silent", "w11 m2 never started")
    page.one("#fleet a[href$='=w4']").click()
    page.until(lambda: page.count("#worker > table") == 2, "holders and readers of w4")
    fleet.workers[4].kill()
    fleet.workers[5].send_signal(signal.SIGSTOP)
    page.shows("#silent", "w4 m1 crashed")
    page.shows("#silent", "w5 m2 stalled")
    page.shows("#worker h2", "crashed")
    page.has("#worker > table", 2)

    fleet.start_workers([4])
    page.shows("#worker h2", "alive")
    page.shows("#worker", "Restarts\n1")
    page.shows("#worker .previous", "Last readers")
    page.shows("#history", "w4 crashed")
    page.shows("#history", "w4 restarted")
    page.shows("#backlogs", "w5")


def test_joins_moves_and_reuse_keep_names_and_raise_no_false_alarm(page, fleet):
    def join(name, machine):
        (folder,) = fleet.file.parent.glob(f"run/**/{machine}")
        process = fleet.start(os.environ["CHATTER"], folder, 20, name, stdin=subprocess.PIPE)
        page.has(f"#fleet a[title='{name} on {machine}: alive']", 1)
        return process

    def id_of(name):
        return page.execute_async_script(ID_OF, name)

    page.execute_script(KEEP_TITLES)
    join("x0", "m1").kill()
    page.shows("#history", "x0 crashed")
    moved = join("x0", "m2")
    first_id = id_of("x0")
    moved.stdin.close()
    page.has("#fleet a[href$='=x0']", 0)
    for number in itertools.count(1):
        worker = join(f"x{number}", "m1")
        if id_of(f"x{number}") % 65536 == first_id:
            break
        assert number < 60
        worker.stdin.close()
        page.has(f"#fleet a[href$='=x{number}']", 0)
    assert "x0 crashed" in page.one("#history").text
    page.one(f"#fleet a[href$='=x{number}']").click()
    page.shows("#worker", "Restarts\n0")
    assert "crashed" not in page.one("#worker").text
    assert [title for title in page.execute_script("return titles") if "unheard" in title] == []


def test_a_clean_stop_is_told_from_a_failure_and_waits_are_shown(page, fleet):
    page.shows("#stages", "on links")
    page.shows("#versions", "3 started in the last 10 min")
    fleet.agents[1].terminate()
    page.shows("#banner", "Stopped cleanly: m1.")
    page.shows("#history", "machine m1 stopped cleanly")
    assert "Down or cut off" not in page.one("#banner").text
    page.shows("#causes", "This lacks what was read on 1 machine")
    fleet.agents[1].wait()
    again = fleet.start_agent("m1")
    page.shows("#total-machines", "3 / 3")
    page.has("#fleet .stopped", 0)
    again.kill()
    page.shows("#banner", "Down or cut off, and perhaps still running: m1.")
    page.shows("#history", "lost or cut off")


def test_with_most_agents_stopped_it_does_not_blame_its_own(page, fleet):
    for agent in fleet.agents[1:]:
        agent.terminate()
    page.shows("#banner", "Stopped cleanly: m1, m2. Saves may wait")


def test_a_machine_that_has_left_says_so(page, fleet):
    folder = fleet.file.parent
    seed = tomllib.loads(fleet.file.read_text())["machines"]["m0"]["address"]
    program = os.environ["HEARSAY"]
    agent = fleet.start(program, "agent", "--join", seed, "-m", "guest", cwd=folder)
    page.shows("#total-machines", "4 / 4")
    (home,) = folder.glob("run/**/guest")
    worker = fleet.start(os.environ["CHATTER"], home, 20, "x0", stdin=subprocess.PIPE)
    page.has("#fleet a[title='x0 on guest: alive']", 1)
    worker.kill()
    worker.wait()
    subprocess.run([program, "publish", "-f", home, "--as", "x0"], input=b"state", check=True)
    subprocess.run([program, "leave", "-f", home], check=True)
    agent.wait()
    page.shows("#fleet", "guest (left)")
    page.execute_script("location.hash = 'machine=guest'")
    page.shows("#worker", "It has left the fleet")


def test_picking_a_machine_fades_no_trouble(page, fleet):
    fleet.workers[4].kill()
    page.shows("#silent", "w4 m1 crashed")
    page.execute_script("location.hash = 'machine=m0'")
    page.has("#fleet .faded", 2)
    assert page.execute_script(OPACITY, page.one("#fleet a[href$='=w4']")) == 1
    assert page.execute_script(OPACITY, page.one("#fleet a[href$='=w11']")) < 0.5


def test_a_lost_machine_and_its_return(page, fleet):
    # A cell of which nothing is known looks cool too, and would never grow stale.
    page.until(lambda: page.colour(0.72, 0.1)[1] > 50, "m2's rows arriving")
    page.until(lambda: page.hue(0.72, 0.1) == "cool", "m2 knowing of m0")
    fleet.agents[2].send_signal(signal.SIGSTOP)
    page.shows("#banner", "m0 hears 2 of 3 machines")
    page.shows("#silent", "m2 machine unheard")
    page.until(lambda: page.hue(0.72, 0.1) == "hot", "m2's rows growing stale")
    assert "\nhearsay_machines_heard 2\n" in scrape(fleet, "/metrics")

    fleet.agents[2].send_signal(signal.SIGCONT)
    page.until(lambda: page.hue(0.72, 0.1) == "cool", "m2 catching up")
    page.until(lambda: not page.one("#banner").is_displayed(), "the banner going")


def test_outlives_its_agent(page, fleet):
    fleet.agents[0].kill()
    page.shows("#banner", "Stale view")
    fleet.start_agent("m0")
    page.until(lambda: not page.one("#banner").is_displayed(), "the banner going")
    page.shows("#total-alive", "11 / 12")


def test_metrics_show_a_backlog(page, fleet):
    def unread():
        series = 'hearsay_queue_unread{worker_id="3",worker="w3"} '
        return float(scrape(fleet, "/metrics").partition(series)[2].split()[0])

    fleet.workers[3].send_signal(signal.SIGSTOP)
    page.until(lambda: unread() > 50, "w3's queue growing")
    check = ["promtool", "check", "metrics"]
    subprocess.run(check, input=scrape(fleet, "/metrics"), text=True, check=True)


def test_metrics_have_each_worker_once_also_when_its_machine_is_gone(page, fleet):
    def causes(*machines):
        text = "".join(scrape(fleet, "/metrics", machine) for machine in machines)
        found = re.findall(r'hearsay_worker_up{.*worker="w(\d+)".*cause="(\w+)"', text)
        return [cause for _, cause in sorted(found, key=lambda pair: int(pair[0]))]

    fleet.workers[0].kill()
    expected = ["crashed"] + 10 * ["none"] + ["never_started"]
    page.until(lambda: causes("m0", "m1", "m2") == expected, "each agent exporting its own")
    fleet.agents[1].kill()
    expected[1::3] = 4 * ["machine_unheard"]
    page.until(lambda: causes("m0", "m2") == expected, "m2 standing in for m1")


def test_a_machine_that_is_scaled_in_is_excused_but_one_that_is_lost_is_not(page, tmp_path):
    with LiveFleet(tmp_path, machines=6, workers=6) as fleet:
        machines = tomllib.loads(fleet.file.read_text())["machines"]
        spare = [n for n in range(6) if not machines[f"m{n}"].get("witness")][-1]
        mark = [os.environ["HEARSAY"], "fleet", "mark", "optional", f"w{spare}", "-f", fleet.file]

        def sees(*lines):
            page.until(lambda: all(one in scrape(fleet, "/metrics") for one in lines), str(lines))

        # An agent that started after the change would have nothing to reload.
        sees("\nhearsay_machines_heard 6\n")
        subprocess.run(mark, check=True)
        worker = fleet.hearsay("receive", "--as", f"w{spare}")
        sees("\nhearsay_fleet_reloads_total 1\n")
        own = f'machine="m{spare}",cause="none"'
        page.until(lambda: own in scrape(fleet, "/metrics", f"m{spare}"), "the worker starting")
        fleet.agents[spare].send_signal(signal.SIGSTOP)
        sees("\nhearsay_machines_heard 5\n", "\nhearsay_machines_excused 0\n")
        fleet.agents[spare].send_signal(signal.SIGCONT)
        sees("\nhearsay_machines_heard 6\n")
        worker.terminate()
        worker.wait()
        fleet.agents[spare].terminate()
        sees("\nhearsay_machines_heard 5\n", "\nhearsay_machines_excused 1\n")
