"""The page says what `health`, `history` and `why` say, and nothing that it cannot know."""

import re
from datetime import datetime, timedelta

import pytest
from selenium.webdriver import ActionChains, Keys
from selenium.webdriver.support.select import Select

CALM = "retire 3990"
ALL_CLEARS = ["No worker is silent", "No queue is", "Every live worker", "It shows life"]
DURATIONS = """
const [ages, done] = arguments;
import("/common.js").then(({ duration }) => done(ages.map(duration)));
"""


def totals(page):
    return page.execute_script(
        "return [...document.querySelectorAll('#totals dd')].map((cell) => cell.textContent)"
    )


def test_a_pause_within_the_fleets_threshold_is_only_in_a_list_that_asks_for_it(page, server):
    server.order("pause 1")
    server.order("crash 3")
    page.shows("#silent", "worker-3 ")
    assert "worker-7 " not in page.one("#silent").text
    Select(page.one("#silent-after")).select_by_value("1000")
    page.shows("#silent", "worker-7 host-7 stalled")
    assert (page.one("#total-silent").text, page.count("#fleet .stalled")) == ("2", 0)
    page.get(server.url + "#worker=worker-7")
    page.shows("#worker h2", "alive")


def test_the_threshold_of_unheard_state_changes_only_its_list(page, server):
    page.shows("#unheard", "worker-23")
    Select(page.one("#unheard-after")).select_by_value("600000")
    page.shows("#unheard", "within 10 min")
    assert (page.one("#total-unheard").text, page.count("#fleet .unheard")) == ("1", 1)


def test_a_stuck_channel_is_no_all_clear(page, server):
    server.order(CALM)
    page.until(lambda: page.title == "(all alive) Hearsay", "a calm fleet")
    server.order("stuck 1")
    page.until(lambda: page.title == "(70 stuck channels) Hearsay", "the title saying so")
    page.shows("#stuck", "worker-0 → worker-6 the receiver takes no more 40 13 s")
    page.shows("#stuck", "69 more")
    assert (page.one("#total-held").text, page.count("#fleet .held_up")) == ("2", 2)
    for name in ["worker-6", "worker-0"]:
        page.get(f"{server.url}#worker={name}")
        page.shows("#worker h2", name)
        page.shows("#worker h2", "held up")
        page.shows("#worker", "the receiver takes no more")
    page.shows("#worker", "Sends refused\n12")
    page.shows("#worker", "Waiting for its disk\nfor 8.0 s")


def test_slow_messages_show_on_their_worker(page, server):
    server.order("slow 1")
    page.get(server.url + "#worker=worker-8")
    page.shows("#worker h2", "held up")
    page.shows("#worker", "the reader 69% 525 ms")
    # The third is worker-7, whose saves wait.
    assert (page.one("#total-held").text, page.count("#fleet .held_up")) == ("3", 3)


def test_an_unreliable_ranking_is_marked(page, server):
    page.get(server.url + "#worker=worker-17")
    page.shows("#worker", "Best holders")
    assert "not reliable" not in page.one("#worker").text
    server.order("doubt 1")
    page.shows("#worker", "not reliable")


def test_the_published_version_has_its_stamp(page, server):
    page.get(server.url + "#worker=worker-53")
    page.shows("#worker", "Version\nevent 7 of incarnation 1152921504606846977")


def test_each_kind_of_incident_has_its_own_times(page, server):
    def span(selector, what):
        clock = r"(?:[\d-]+ )?(\d\d:\d\d:\d\d)"
        found = re.search(rf"{what}\s+from {clock}\s+to {clock}", page.one(selector).text)
        first, last = (datetime.strptime(time, "%H:%M:%S") for time in found.groups())
        return ((last - first) % timedelta(days=1)).seconds

    page.get(server.url + "#worker=worker-43")
    for selector in ["#history", "#worker"]:
        page.shows(selector, "crashed 2 times")
        assert span(selector, "crashed 2 times") == pytest.approx(23, abs=1)
        assert span(selector, "restarted 3 times") == pytest.approx(299, abs=1)


def test_history_names_a_retired_worker_and_a_panel_says_when_it_is_cut(page, server):
    page.shows("#history", "worker-9000 closed")
    server.order("incidents 20")
    page.get(server.url + "#worker=worker-47")
    page.shows("#worker", "Only the latest 10 are shown")


def test_history_says_when_its_record_begins(page, server):
    page.shows("#history", "since host-0 booted")
    server.order(CALM)
    page.has("#history tr", 0)
    assert page.one("#history").text == "No incident has been recorded since host-0 booted."


@pytest.mark.parametrize("trouble", ["agent 0", "agent 2", "cut 1", "exit"])
def test_a_view_that_cannot_be_trusted_gives_no_all_clear(page, server, trouble):
    server.order(CALM)
    page.get(server.url + "#worker=worker-0")
    for words in ALL_CLEARS:
        page.shows("main", words)
    if trouble == "exit":
        server.stdin.close()
    else:
        server.order(trouble)
    page.shows("#banner", "view")
    page.shows("#worker h2", "not known")
    assert set(totals(page)) - {"1 / 500" if trouble == "cut 1" else "?"} <= {"?"}
    assert not [words for words in ALL_CLEARS if words in page.one("main").text]
    assert page.count("#fleet .none") == 0


def test_an_agent_that_waits_names_the_witnesses_and_blames_nobody(page, server):
    server.order("agent 2")
    page.shows("#banner", "waiting for the witnesses host-2, host-3")
    assert (page.count("#silent tr"), page.count("#fleet .crashed")) == (0, 0)


def test_a_readers_row_gives_no_age_that_reads_as_that_of_the_read(page, server):
    page.get(server.url + "#worker=worker-17")
    page.shows("#worker", "worker-3 host-3 77")
    assert re.search(r"^worker-3 host-3 77$", page.one("#worker").text, re.MULTILINE)


def test_no_age_looks_short(page, server):
    ages = [999, 1001, 10_400, 109_000, 121_000, 7_200_001]
    expected = ["999 ms", "1.1 s", "11 s", "109 s", "2.1 min", "2.1 h"]
    assert page.execute_async_script(DURATIONS, ages) == expected


def test_a_machine_with_no_workers_has_a_tile_and_is_found(page, server):
    server.order(CALM)
    server.order("cut 499")
    page.has("#fleet a", 10)
    page.has("#fleet .lost[title='host-499']", 1)
    page.one("#search").send_keys("host-499")
    page.shows("#matches", "host-499")
    assert page.count("#fleet .machine:not(.faded)") == 1


def test_search_prefers_the_name_as_it_was_typed(page, server):
    server.order("twins 1")
    page.has("#fleet a[href$='=Twin']", 1)
    page.one("#search").send_keys("Twin", Keys.ENTER)
    page.shows("#worker h2", "Twin")


def test_only_the_main_button_picks_from_the_heat_map(page, server):
    page.shows("#matrix-scale", "4,000 × 4,000")
    ActionChains(page).context_click(page.one("#matrix")).perform()
    page.shows("#matrix-readout", "worker-")
    assert "#" not in page.current_url


def test_the_heat_map_of_a_fleet_with_no_workers_is_empty(page, server):
    page.shows("#matrix-scale", "4,000 × 4,000")
    server.order("retire 4000")
    page.shows("#matrix-scale", "no workers")
    assert page.hue(0.5, 0.5) == "blank"


def test_a_worker_that_retires_under_its_panel_leaves_the_page_current(page, server):
    page.get(server.url + "#worker=worker-8")
    page.shows("#worker h2", "worker-8")
    page.execute_script(
        """const fetch = window.fetch;
        window.fetch = (url, options) => fetch(url.replace("worker-8", "retired"), options);"""
    )
    page.shows("#worker", "The fleet has no worker named worker-8")
    assert "stale" not in page.title


def test_the_heat_map_stays_zoomed_when_the_fleet_changes(page, server):
    server.order("retire 3800")
    page.shows("#matrix-scale", "200 × 200")
    page.execute_async_script(
        'import("/matrix.js").then(({ zoom }) => arguments[0](zoom(0.25, { x: 0, y: 0 })))'
    )
    page.shows("#matrix-scale", "50 × 50")
    server.order("retire 3799")
    page.has("#fleet a", 201)
    page.execute_async_script(
        """import("/matrix.js").then(({ refreshMatrix }) => refreshMatrix())
          .then(() => requestAnimationFrame(arguments[0]))"""
    )
    assert "50 × 50" in page.one("#matrix-scale").text


def test_a_picked_machine_comes_into_view_and_escape_lets_it_go(phone, server):
    phone.get(server.url + "#machine=host-2")
    phone.shows("#worker h2", "host-2")
    phone.until(lambda: phone.is_in_view("#worker h2"), "the panel in view")
    phone.one("body").send_keys(Keys.ESCAPE)
    phone.has("#fleet .faded", 0)
