"""What the page says while agents and workers start, stop and move."""

import re


def test_machines_that_are_heard_but_not_yet_listed_so_are_not_lost(page, server):
    for order in ["unmet 1", "crash 3"]:
        server.order(order)
    page.shows("#silent", "worker-3 ")
    assert page.count("#fleet .lost") == 0 and "machines unheard" not in page.title


def test_a_machine_that_was_never_heard_is_not_said_to_run(page, server):
    for order in ["unmet 499", "cut 499"]:
        server.order(order)
    page.shows("#banner", "Not heard since this agent started: host-499.")


def test_an_unheard_machine_of_optional_workers_is_not_said_to_run(page, server):
    page.get(server.url + "#machine=host-498")
    page.shows("#worker", "Its agent\nrunning")
    server.order("scale-in 498")
    page.shows("#worker", "Its agent\nnot heard")


def test_a_slow_reader_is_known_by_its_id_and_has_its_cause(page, server):
    page.get(server.url + "#worker=worker-8")
    server.order("dawdle 8")
    page.shows("#worker h2", "held up")
    page.shows("#worker", "behind other messages\n10% 225 ms")
    server.order("namesake 1")
    page.shows("#worker h2", "alive")
    assert "worker-8" not in page.one("#causes").text


def test_the_first_screen_has_the_share_of_slow_messages(laptop, server):
    assert not laptop.one("#total-slow").is_displayed()
    server.order("starve 1")
    laptop.shows("#total-slow", "10%")
    assert laptop.is_in_view("#total-slow")


def test_a_worker_that_has_just_moved_has_a_moment_to_open(page, server):
    def is_seen_joining():
        server.order("migrate 0")
        page.has("#fleet .none[title^='worker-2 on host-2']", 1)
        server.order("migrate 1")
        page.has("#fleet [title^='worker-2 on host-3']", 1)
        return page.count("#fleet .joining") == 1

    page.until(is_seen_joining, "a moved worker that is not yet flagged")
    page.has("#fleet .closed", 1)


def test_the_sender_to_a_dead_worker_is_not_the_one_that_glows(page, server):
    for order in ["crash 6", "stuck 1"]:
        server.order(order)
    page.shows("#stuck", "worker-0 → worker-6")
    page.shows("#silent", "worker-6 ")
    assert page.count("#fleet .held_up") == 0


def test_advice_on_saves_is_given_once_and_with_no_backticks(page, server):
    server.order("unsaved 3")
    page.has("#saving tbody tr", 3)
    text = page.one("#saving").text
    assert len(re.findall("too few witnesses are in reach", text)) == 1 and "`" not in text
    assert page.count("#saving code") != 0


def test_a_click_on_a_tile_picks_its_machine(page, server):
    page.execute_script("document.querySelector('#fleet [title=host-17]').click()")
    page.shows("#worker h2", "host-17\na machine with 8 workers")


def test_the_level_shows_whether_an_upgrade_is_finalized(page, server):
    server.order("level 8")
    page.shows("#versions", "level 8 until it is finalized")
    server.order("level 9")
    page.until(lambda: page.one("#versions").text.endswith("level 9"), "the new level")
