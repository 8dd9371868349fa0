"""The page in a browser, over a fake fleet of 4,000 workers."""

import re

import pytest
from fake_dashboard import FakeDashboard
from selenium.webdriver import ActionChains, Keys
from selenium.webdriver.common.actions.wheel_input import ScrollOrigin
from selenium.webdriver.support.select import Select

HIDE_TAB = """
Object.defineProperty(document, "hidden", { value: true });
document.dispatchEvent(new Event("visibilitychange"));
"""

RECORD_LABELS = """
window.labels = new Set();
document.getElementById("matrix").getContext("2d").fillText = (text) => labels.add(text);
"""

# The text and the two ends of each label that is drawn along the top of the heat map.
RECORD_PLACES = """
window.places = new Map();
const context = document.getElementById("matrix").getContext("2d");
context.fillText = (text, x, y, squeezed) => {
  const half = context.measureText(text).width / 2;
  if (context.getTransform().b === 0) places.set(x, [y, x - half, x + half, text, !!squeezed]);
};
"""


@pytest.fixture
def long_named(page):
    """24 machines, with long names for them and their workers."""
    with FakeDashboard("24") as process:
        page.get(process.url)
        page.shows("#total-alive", "191 / 192")
        yield process
        page.get("about:blank")


def zoom_right_in(page):
    page.shows("#matrix-scale", "×")
    page.one("#matrix").send_keys("+" * 10)
    page.shows("#matrix-scale", "8 × 8, every cell")


def test_shows_the_fleet_and_who_is_flagged(page, server):
    assert page.count("#fleet .machine") == 500
    assert page.count("#fleet a") == 4000
    assert page.one("#fleet .crashed").get_attribute("title") == "worker-17 on host-17: crashed"
    page.shows("#silent", "worker-17 host-17 crashed")
    page.shows("#unheard", "worker-23")
    assert "worker-17" not in page.one("#unheard").text
    assert not page.one("#banner").is_displayed()


def test_search_leads_to_holders_and_readers(page, server):
    ActionChains(page).send_keys("/", " Worker-17 ").perform()
    page.shows("#matches", "111 found")
    page.one("#search").send_keys(Keys.ENTER)
    page.shows("#worker h2", "worker-17\n")
    page.shows("#worker", "1152921504606846977")
    page.shows("#worker", "worker-1 host-1 900")
    page.shows("#worker", "worker-3 host-3 77")


def test_names_stay_text(page, server):
    page.one("#search").send_keys("<img")
    page.one("#matches a").click()
    page.shows("#worker h2", "<img src=x> &#é")
    assert page.count("img") == 1


def test_a_partition_is_a_block_in_the_heat_map(page, server):
    def quadrants():
        return [page.hue(row, column) for row in (0.3, 0.9) for column in (0.3, 0.9)]

    page.until(lambda: quadrants() == ["cool"] * 4, "a healthy map")
    server.order("cut 350")
    page.shows("#banner", "host-0 hears 350 of 500 machines")
    page.has("#fleet .lost", 150)
    page.has("#fleet .machine_unheard", 1200)
    page.until(lambda: quadrants()[::2] == ["cool", "hot"], "the lost rows growing stale")
    assert "violet" in {page.hue(0.3, 0.9 + step / 200) for step in range(10)}
    assert page.one("#silent tbody tr").text.startswith("worker-17")

    server.order("cut 500")
    page.until(lambda: quadrants() == ["cool"] * 4, "a healed map")
    page.until(lambda: not page.one("#banner").is_displayed(), "the banner going")


def test_zooms_and_drags_down_to_single_cells(page, server):
    page.shows("#matrix-scale", "4,000 × 4,000, sampled")
    canvas = page.one("#matrix")
    for _ in range(10):
        ActionChains(page).scroll_from_origin(ScrollOrigin.from_element(canvas), 0, -200).perform()
    page.shows("#matrix-scale", "8 × 8, every cell")
    # Off the diagonal, where the row would keep the picked worker in the readout.
    ActionChains(page).move_to_element_with_offset(canvas, 100, 0).click().perform()
    page.shows("#worker h2", "on host-")
    picked = page.one("#worker h2").text.split()[0]
    page.shows("#matrix-readout", picked)

    ActionChains(page).drag_and_drop_by_offset(canvas, 150, 0).perform()
    ActionChains(page).move_to_element_with_offset(canvas, 100, 0).perform()
    page.until(lambda: picked not in page.one("#matrix-readout").text, "the map moving")
    assert page.one("#worker h2").text.split()[0] == picked
    page.one("#zoom-all").click()
    page.shows("#matrix-scale", "4,000 × 4,000")


def test_names_every_row_and_column_when_few_are_in_view(page, server):
    page.shows("#matrix-scale", "4,000 × 4,000, sampled")
    page.execute_script(RECORD_LABELS)
    for _ in range(20):
        page.one("#zoom-in").click()
    page.shows("#matrix-scale", "8 × 8, every cell")
    page.execute_script("labels.clear()")
    page.until(lambda: page.execute_script("return labels.size") >= 7, "a name for each column")


def test_follows_the_fleet_file(page, server):
    server.order("retire 3990")
    page.has("#fleet a", 10)
    page.shows("#matrix-scale", "10 × 10, every cell")


def test_says_when_it_cannot_be_trusted(page, server):
    server.order("cut 1")
    page.shows("#banner", "Unreliable view")
    server.order("agent 0")
    page.shows("#banner", "The agent on host-0 has been stopped or stalled")
    server.stdin.close()
    page.shows("#banner", "No answer from the dashboard")


def test_a_long_threshold_calls_no_crashed_worker_alive(page, server):
    Select(page.one("#silent-after")).select_by_value("60000")
    page.shows("#silent", "Not listed: 1 silent for less than 60 s")
    page.one("#search").send_keys("worker-17", Keys.ENTER)
    page.shows("#worker h2", "crashed")
    assert page.count("#fleet .crashed") == 1
    assert page.one("#total-alive").text == "3,999 / 4,000"
    assert page.title == "(1 silent, 1 crash loop, 2 backlogs, 1 state unheard) Hearsay"


def test_the_title_gives_no_false_all_clear(page, server):
    def title_matches(pattern):
        page.until(lambda: re.fullmatch(pattern, page.title), f"never titled {pattern}")

    server.order("retire 3990")
    title_matches(r"\(all alive\) Hearsay")
    page.execute_script(HIDE_TAB)
    assert re.fullmatch(r"\(all alive at [\d: -]+\) Hearsay", page.title)
    server.order("retire 0")
    title_matches(r"\(1 silent, .* at [\d: -]+\) Hearsay")
    server.order("retire 3990")
    server.order("cut 400")
    title_matches(r"\(100 of 500 machines unheard at .*")
    server.order("agent 0")
    title_matches(r"\(stale view\) Hearsay")
    server.order("agent 1")
    title_matches(r"\(100 of 500 machines unheard at .*")
    server.stdin.close()
    title_matches(r"\(stale view\) Hearsay")


def test_shows_earlier_and_lost_readers_as_such(page, server):
    page.get(server.url + "#worker=worker-29")
    page.shows("#worker .previous", "worker-3 host-3 77")
    assert page.count("#worker > table") == 0
    page.get(server.url + "#worker=worker-31")
    page.shows("#worker", "worker-17 read it last, at send 78, but has since gone silent")


def test_lists_backlogs_crash_loops_and_history(page, server):
    page.shows("#backlogs", "worker-1 (3,000)")
    page.shows("#backlogs", "4,000 75 s ▲ 120/s")
    page.shows("#loops", "worker-43 15 crashes in 23 s")
    assert (page.count("#fleet .backlog"), page.count("#fleet .crash_loop")) == (2, 1)
    assert re.search(
        r"machine host-7 lost or cut off [\d -]*\d\d:\d\d:\d\d", page.one("#history").text
    )
    for name, words in [
        ("worker-1", "Feeds backlogs"),
        ("worker-43", "crashed 2 times"),
        ("worker-47", "for 42 s more"),
        ("worker-507", "lost or cut off"),
    ]:
        page.get(f"{server.url}#worker={name}")
        page.shows("#worker", words)


def test_long_names_stay_distinguishable(page, server):
    groups = [
        [f"disk-usage-collector-primary-eu-west-{number:02}" for number in range(1, 9)],
        [f"{kind}-collector-{role}-eu-west-01" for kind in ["disk", "cpu"] for role in "ab"],
        [f"averylongnamewithnobreaks{digit}andmuchmoreafterit" for digit in "123"],
        ["ingest-primary-1", "ingest-primary-10", "ingest-primary-100"],
    ]
    for names in groups:
        labels = page.labels(names, 10)
        assert len(set(labels)) == len(names) and max(map(len, labels)) <= 10, labels


def test_the_heat_map_works_by_keyboard(page, server):
    page.shows("#matrix-scale", "4,000 × 4,000")
    page.one("#zoom-all").send_keys(Keys.TAB)
    assert page.switch_to.active_element == page.one("#matrix")
    ActionChains(page).send_keys("+" * 10, Keys.RIGHT).perform()
    page.shows("#matrix-scale", "8 × 8, every cell")
    page.shows("#matrix-readout", "worker-750")
    # Past the edge of the view, which must follow.
    ActionChains(page).send_keys(Keys.RIGHT * 10).perform()
    page.shows("#matrix-readout", "worker-1751")
    ActionChains(page).send_keys(Keys.ENTER).perform()
    page.shows("#worker h2", "worker-1751")
    ActionChains(page).send_keys("0").perform()
    page.shows("#matrix-scale", "4,000 × 4,000")


def test_focus_survives_rows_that_come_and_go(page, server):
    page.execute_script("arguments[0].focus()", page.one("#silent a"))
    server.order("crash 3")
    page.has("#silent a", 2)
    assert page.one("#silent a").text == "worker-3"
    assert page.switch_to.active_element.text == "worker-17"

    page.execute_script("arguments[0].focus()", page.one("#silent a"))
    server.order("crash 17")
    page.has("#silent a", 1)
    assert page.switch_to.active_element == page.one("#silent")


def test_on_a_phone_failures_and_the_picked_worker_are_in_view(phone, server):
    server.order("cut 498")
    phone.has("#fleet .lost", 2)
    phone.shows("#silent", "host-499")
    assert phone.is_in_view("#silent tbody tr:last-child")
    assert phone.execute_script("return document.documentElement.scrollWidth") <= 390
    phone.execute_script("arguments[0].scrollIntoView()", phone.one("#fleet-panel"))
    phone.execute_script("scrollBy(0, -150)")
    assert phone.is_in_view("#fleet .machine:last-child")
    phone.execute_script("scrollTo(0, 0)")
    phone.one("#silent a").click()
    phone.shows("#worker h2", "worker-17")
    phone.until(lambda: phone.is_in_view("#worker h2"), "the worker coming into view")


def test_the_heat_map_works_by_touch(phone, server):
    phone.shows("#matrix-scale", "4,000 × 4,000")
    phone.touch("#matrix", [(0.45, 0.5), (0.2, 0.5)], [(0.55, 0.5), (0.9, 0.5)])
    phone.until(lambda: "4,000" not in phone.one("#matrix-scale").text, "the pinch zooming")
    phone.touch("#matrix", [(0.3, 0.3)])
    phone.until(lambda: "worker-" in phone.one("#matrix-readout").text, "the tap reading a cell")
    assert "#" not in phone.current_url
    phone.touch("#matrix", [(0.3, 0.3)])
    phone.shows("#worker h2", "on host-")


def test_an_optional_worker_that_is_not_running_is_neither_alive_nor_silent(page, server):
    server.order("excuse 8")
    page.shows("#total-alive", "3,998 / 3,999")
    assert (page.one("#total-silent").text, page.count("#fleet .excused")) == ("1", 1)
    page.get(server.url + "#worker=worker-8")
    page.shows("#worker h2", "optional, not running")


def test_shows_keepers_and_whose_state_they_have(page, server):
    page.get(server.url + "#worker=worker-17")
    page.shows("#worker", "worker-4 host-4 earlier, 55")


def test_history_folds_repeats_and_says_when_it_is_cut(page, server):
    page.shows("#history", "worker-43")
    clock = r"[\d -]*\d\d:\d\d:\d\d"
    rows = page.one("#history tbody").text
    for what in ["restarted 3 times", "crashed 2 times"]:
        assert re.search(rf"worker-43\s+{what}\s+from {clock}\s+to {clock}", rows)
    assert "forgotten" not in page.one("#history").text
    server.order("incidents 2042")
    page.shows("#history", "Earlier incidents have been forgotten.")
    page.shows("#history button", "Show 1,948 more")
    page.one("#history button").click()
    page.has("#history tbody tr", 2048)


def test_a_slow_trend_shows_and_a_lost_machine_has_none(page, server):
    page.shows("#backlogs", "▲ 6/min")
    page.shows("#backlogs", "▲ 120/s")
    server.order("cut 41")
    page.until(
        lambda: re.search(r"4,000 75 s\sas of .* ago\sunknown", page.one("#backlogs").text),
        "no trend",
    )


def test_search_takes_several_words_and_arrow_keys_and_reaches_every_result(page, server):
    search = page.one("#search")
    search.send_keys("host-350  DISK west-0")
    page.shows("#matches", "8 found")
    search.send_keys(Keys.DOWN * 3, Keys.UP, Keys.ENTER)
    page.shows("#worker h2", "eu-west-02")

    search.send_keys("worker-1")
    page.shows("#matches", "1,109 found")
    search.send_keys(Keys.PAGE_DOWN * 7)
    assert page.is_in_view("#option-70[aria-selected=true]")

    def scrolled_to_the_end():
        page.execute_script("document.getElementById('options').scrollTop = 1e6")
        return page.count("#options > div > a") == 1109

    page.until(scrolled_to_the_end, "the last result")


def test_on_a_laptop_a_lost_machine_is_named_and_in_view(laptop, long_named):
    long_named.order("cut 23")
    laptop.shows("#banner", "ip-10-42-23-17.eu-west-1.compute.internal")
    laptop.shows("#fleet .lost", "23")
    assert laptop.is_in_view("#fleet .lost") and laptop.is_in_view("#fleet .crashed")


def test_a_machine_that_was_scaled_in_is_not_lost(page, server):
    server.order("scale-in 490")
    page.shows("#total-machines", "490 / 490")
    assert not page.one("#banner").is_displayed()
    assert (page.count("#fleet .lost"), page.count("#silent tbody tr")) == (0, 1)


def test_on_a_phone_long_names_are_readable(phone, long_named):
    phone.shows("#silent", "disk-usage-collector-primary-eu-west-17")
    assert phone.one("#silent a").size["height"] < 25
    assert phone.execute_script("return document.documentElement.scrollWidth") <= 390

    zoom_right_in(phone)
    phone.execute_script(RECORD_PLACES)
    phone.until(lambda: phone.execute_script("return places.size") == 8, "a name for each column")
    places = sorted(phone.execute_script("return [...places.values()]"))
    assert len({text for *_, text, squeezed in places if not squeezed}) == 8
    for (line, _, end, *_), (next_line, start, *_) in zip(places, places[1:]):
        assert line != next_line or end < start


def test_picking_the_picked_worker_brings_it_into_view(phone, server):
    for _ in range(2):
        phone.execute_script("scrollTo(0, 0)")
        assert not phone.is_in_view("#worker h2")
        phone.one("#silent a").click()
        phone.shows("#worker h2", "worker-17")
        phone.until(lambda: phone.is_in_view("#worker h2"), "the worker coming into view")


def test_a_tap_on_another_cell_picks_nobody(phone, server):
    def reads_another_cell(place):
        before = phone.one("#matrix-readout").text.split(" by ")[0]
        phone.touch("#matrix", [place])
        phone.until(lambda: before not in phone.one("#matrix-readout").text, "another cell")
        assert "#" not in phone.current_url

    zoom_right_in(phone)
    reads_another_cell((0.54, 0.3))
    reads_another_cell((0.57, 0.3))  # Ten pixels on, across the line between two cells.
    phone.touch("#matrix", [(0.3, 0.7), (0.5, 0.7), (0.7, 0.7)])
    reads_another_cell((0.57, 0.3))
    readout = phone.one("#matrix-readout").text
    phone.touch("#matrix", [(0.57, 0.3)])
    phone.shows("#worker h2", "on host-")
    assert phone.one("#worker h2").text.split()[0] == re.findall(r"worker-\d+", readout)[1]


def test_says_what_slow_messages_wait_for(page, server):
    assert not page.one("#slow").is_displayed()
    server.order("slow 1")
    page.shows("#slow", "machine host-9 a window from host-2 12% 810 ms")
    page.shows("#slow", "worker-8 the reader 69% 525 ms")
    page.until(lambda: "slow messages" in page.title, "the title saying so")


def test_says_what_holds_saves_up(page, server):
    assert not page.one("#saving").is_displayed()
    server.order("slow 1")
    page.shows("#saving", "worker-7 host-3")
    page.until(lambda: "saves held up" in page.title, "the title saying so")
    page.get(server.url + "#worker=worker-7")
    page.shows("#worker", "check its link and its disk")


def test_a_worker_that_only_published_has_its_state_shown_as_kept(page, server):
    server.order("crash 53")
    page.shows("#silent", "worker-53 host-53, state kept on 2 machines crashed")
    page.get(server.url + "#worker=worker-53")
    page.shows("#worker", "Published state\n4,096 bytes\nKept on\nhost-3\nhost-4")
    assert "never" not in page.one("#worker").text


def test_marks_holders_whose_news_is_behind(page, server):
    page.get(server.url + "#worker=worker-47")
    page.shows("#worker .behind", "as of 4.0 s ago")
    page.shows("#worker", "News from 2 machines is behind")
    assert page.count("#worker .behind") == 1
