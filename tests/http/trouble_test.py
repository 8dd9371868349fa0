"""The page puts the trouble that matters first, and each fact with whom it is about."""

import re

import pytest
from selenium.webdriver import ActionChains, Keys

CRASHED = [255, 84, 104, 255]
MARGIN = 38  # Around the heat map's cells.
EDGE = MARGIN - 5


def test_with_most_machines_lost_it_names_them_and_answers_for_the_rest(page, server):
    server.order("cut 200")
    page.shows("#banner", "300 of 500 machines are unheard")
    page.shows("#banner", "host-200, host-201, host-202 and 297 more")
    page.shows("#total-alive", "1,599 / 4,000")
    assert page.title.startswith("(300 of 500 machines unheard, ")
    assert page.is_in_view("#fleet .crashed")
    page.one("#silent button").click()
    assert re.findall(r"machine host-(\d+)", page.one("#silent").text) == [
        str(number) for number in range(200, 500)
    ]
    page.get(server.url + "#worker=worker-1")
    page.shows("#worker h2", "alive")
    page.shows("#worker", "the best on the machines that are heard")


def test_an_agent_that_listens_while_it_waits_has_its_answers_shown(page, server):
    for order in ["cut 200", "listen 1", "agent 2"]:
        server.order(order)
    page.shows("#banner", "waiting for the witnesses host-2, host-3")
    page.shows("#banner", "300 of 500 machines are unheard")
    page.shows("#silent", "worker-17 host-17 crashed")


def test_waits_are_plotted_and_the_machine_that_is_to_blame_stands_out(page, server):
    page.shows("#wait-now", "p99 9 ms")
    page.shows("#stages", "for the sender's frame 5 ms")
    page.shows("#causes", "Nothing keeps holding messages up for over 20 ms")
    assert page.count("#fleet .blamed") == 0
    server.order("starve 1")
    page.shows("#causes", "machine host-9\nin the send buffer\n10% 225 ms")
    page.shows("#wait-now", "p99 247 ms")
    assert "slow messages" in page.title
    assert page.one("#fleet .blamed").get_attribute("title") == "host-9"
    assert page.is_in_view("#fleet .blamed")
    line = page.one("#wait-plot .p99").get_attribute("d")
    heights = [float(height) for height in re.findall(r" ([\d.]+)h0", line)]
    assert heights[-1] < heights[0]
    page.one("#causes a").click()
    page.shows("#worker", "in the send buffer")


def test_a_worker_that_joins_has_a_moment_to_start(page, server):
    def is_seen_joining():
        server.order("retire 1")
        page.has("#fleet a", 3999)
        server.order("retire 0")
        page.has("#fleet a", 4000)
        return page.count("#fleet .joining") == 1

    server.order("never-start 4000")
    page.until(is_seen_joining, "a newcomer that is not yet flagged")
    page.shows("#total-unstarted", "3,999")


def test_on_a_phone_a_backlog_shows_who_fills_it(phone, server):
    phone.shows("#backlogs", "worker-2 (600)")


def test_an_upgrade_can_be_followed(page, server):
    page.shows("#versions", "450 on 1.0.0, 50 on 1.0.1, 1 started in the last 10 min")
    page.get(server.url + "#machine=host-9")
    page.shows("#worker", "running, started in the last 10 min\nVersion\n1.0.1")


def test_the_title_tells_of_unheard_state(page, server):
    server.order("retire 3970")
    server.order("excuse 17")
    page.until(lambda: "silent" not in page.title and "backlog" not in page.title, "no other")
    assert page.title == "(1 state unheard) Hearsay"


def test_a_shorter_incarnation_number_is_an_earlier_one(page, server):
    server.order("move 1")
    page.get(server.url + "#worker=worker-53")
    page.shows("#worker", "Keepers")
    page.shows("#worker", "4,096 bytes")
    assert "4,096 bytes, of an earlier incarnation" in page.one("#worker").text
    assert "worker-4 host-4 earlier, 7" in page.one("#worker").text


def test_a_crash_is_not_put_on_the_machine_that_its_worker_has_moved_to(page, server):
    server.order("move 1")
    page.shows("#silent", "worker-17 host-17 (moved there since) crashed")
    assert "(moved there since)" in page.one("#fleet .crashed").get_attribute("title")
    page.get(server.url + "#worker=worker-17")
    page.shows("#worker h2", "on host-17 (moved there since)")


def test_a_workers_history_tells_its_machines_rows_and_the_gaps_from_its_own(page, server):
    server.order("gap 1")
    page.get(server.url + "#worker=worker-507")
    for selector in ["#worker", "#history"]:
        page.shows(selector, "while the agent of host-0 was away are missing")
        for row in [r"machine host-7\slost or cut off", r"machine host-0\sgap begins"]:
            assert re.search(row, page.one(selector).text)


@pytest.fixture
def unstarted(page, server):
    """Of 4,000 workers two have crashed, one on machine 400, and no other has started."""
    server.order("crash 400")
    server.order("never-start 4000")
    page.has("#fleet .never_started", 3998)


def test_workers_that_never_started_hide_no_crash(laptop, unstarted):
    assert laptop.one("#total-silent").text == "2"
    assert laptop.one("#total-unstarted").text == "3,998"
    laptop.until(lambda: re.match(r"\(2 silent, .*3,998 never started", laptop.title), "the title")
    tops = [laptop.one(f"#fleet [title='host-{number}']").location["y"] for number in (17, 400)]
    assert tops[0] == tops[1]


@pytest.mark.parametrize("is_on_top", [True, False])
def test_a_crash_is_marked_on_the_heat_maps_edge_and_picked_there(page, unstarted, is_on_top):
    canvas = page.one("#matrix")
    size = canvas.size["width"]
    along = MARGIN + (size - MARGIN) * 400 / 500 + 1
    x, y = (along, EDGE) if is_on_top else (EDGE, along)
    page.until(lambda: page.colour(y / size, x / size) == CRASHED, "the crash's mark")
    ActionChains(page).move_to_element_with_offset(canvas, x - size / 2, y - size / 2).perform()
    page.shows("#matrix-readout", "worker-400 on host-400: crashed")
    ActionChains(page).click().perform()
    page.shows("#worker h2", "worker-400")


def test_a_machines_whole_name_finds_no_other_machine(page, server):
    page.one("#search").send_keys("host-2")
    page.shows("#matches", "9 found")
    assert page.count("#fleet .machine:not(.faded)") == 1
    page.one("#search").send_keys(Keys.ENTER)
    page.shows("#worker h2", "host-2\na machine with 8 workers")


def test_a_results_machine_can_be_picked(page, server):
    page.one("#search").send_keys("worker-3517")
    page.one("#options small a").click()
    page.shows("#worker tbody tr", "worker-17 crashed")
    page.has("#fleet .machine:not(.faded)", 1)
    page.one("#worker td a").click()
    page.has("#fleet .faded", 0)


@pytest.mark.parametrize("odd", ["db", "bastion.example.org", "old.eu-west-1.compute.internal"])
@pytest.mark.parametrize("form", ["ip-10-42-{}-17", "collector-{}"])
def test_an_oddly_named_machine_changes_no_other_label(page, server, form, odd):
    names = [form.format(number) + ".eu-west-1.compute.internal" for number in range(24)]
    alone = page.labels(names, 12)
    *beside, own = page.labels([*names, odd], 12)
    assert beside == alone and own not in alone and len(set(alone)) == 24
