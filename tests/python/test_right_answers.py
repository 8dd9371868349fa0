"""Answers of a handle that has closed or been forked, and of the binding's shared objects."""

import math
import os
import re
import time
import urllib.request

import pytest
from conftest import PATIENCE, eventually, take

import hearsay


def test_a_forked_child_knows_of_no_life(parent):
    if (child := os.fork()) == 0:
        try:
            seen = parent.presence(1)
            os._exit(0 if seen.is_silent and seen.silent_for == seen.unheard_for == math.inf else 1)
        finally:
            os._exit(2)
    assert os.waitpid(child, 0)[1] == 0


def next_owner(open_worker, old):
    new = old
    deadline = time.monotonic() + 2 * PATIENCE
    while new.id != old.id + (1 << 16):
        assert time.monotonic() < deadline
        new.retire_at_close()
        new.close(PATIENCE)
        time.sleep(2)
        new = open_worker("fresh", join=True)
    return new


@pytest.mark.parametrize("fleet_options", [["--metrics"]])
def test_a_queue_in_a_reused_column_has_its_workers_name_in_the_metrics(fleet, open_worker):
    new = next_owner(open_worker, open_worker("fresh", join=True))
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))

    def scrape(machine):
        with opener.open(f"http://{machine}/metrics", timeout=PATIENCE) as answer:
            return answer.read().decode()

    series = f'hearsay_queue_unread{{worker_id="{new.id}",worker="fresh"}}'
    machines = re.findall(r'metrics = "(.+?)"', fleet.read_text())
    eventually(lambda: any(series in scrape(machine) for machine in machines))


def test_a_retired_id_has_no_keeper_once_its_column_is_reused(open_worker, w0):
    old = open_worker("fresh", join=True)
    old.send(w0.id, b"")
    w0.hold(old.id, take(w0).stamp)
    eventually(lambda: w0.freshest(old.id).keepers)
    new = next_owner(open_worker, old)
    new.send(w0.id, b"")
    stamp = take(w0).stamp
    eventually(lambda: not w0.presence(w0.id).is_silent)
    assert not w0.freshest(old.id).keepers
    w0.hold(new.id, stamp)
    w0.hold(old.id, hearsay.Stamp(0, 0))
    assert eventually(lambda: w0.freshest(new.id).keepers)[0].stamp == stamp


@pytest.mark.parametrize("fleet_options", [["--event-resolution", "1s"]])
def test_a_keeper_has_the_send_count_of_an_urgent_state(w0, w1):
    w0.send(w1.id, b"state", urgent=True)
    message = take(w1)
    w1.hold(w0.id, message.stamp)
    assert eventually(lambda: w1.freshest(w0.id).keepers)[0].send_count == message.send_count != 0


def test_a_closed_worker_knows_what_it_did(open_worker, w0, w1):
    w0.send(w1.id, b"")
    known = take(w1).stamp
    w1.close(PATIENCE)
    assert w1.knows(w0.id) == known
    successor = open_worker("w1")
    w0.tick()
    w0.send(w1.id, b"")
    later = take(successor).stamp
    eventually(lambda: any(one.stamp == later for one in w0.freshest(w0.id).holders))
    assert w1.knows(w0.id) == known


def test_a_reader_has_a_feed_age_of_its_own(open_worker, w0, w1):
    asker = open_worker("w3")
    w1.busy_for(2 * PATIENCE)
    for _ in range(2):
        w0.send(w1.id, b"")
    take(w1)

    def differ():
        answer = asker.freshest(w0.id)
        return answer.readers and answer.readers[0].feed_age > answer.holders[0].feed_age

    eventually(differ)
