"""The tutorial's programs, with many messages under way. tests/install follows the page itself."""

import contextlib
import json
import re
import subprocess
import sys
from pathlib import Path

import pytest
from conftest import PATIENCE, slow_to_start, take

import hearsay

PAGE = (Path(__file__).parents[2] / "docs" / "tutorial.md").read_text()


@pytest.fixture
def start(fleet):
    def start(name, *arguments):
        """Its last listing, as w1."""
        listing = re.findall(rf"```python\n# {name}.py\n(.*?)```", PAGE, re.DOTALL)[-1]
        command = [sys.executable, "-c", listing.replace('"tally"', '"w1"'), *arguments]
        process = stack.enter_context(subprocess.Popen(command, cwd=fleet.parent))
        stack.callback(process.kill)
        return process

    with contextlib.ExitStack() as stack:
        yield start


def undelivered(sender, sent):
    """The values of `sent`, whose keys are ids."""
    fates = {id: sender.wait_for_outcome(id, PATIENCE) for id in sent}
    for outcome in sender.outcomes():
        sender.dismiss(outcome)
    return [sent[id] for id, fate in fates.items() if fate != hearsay.Fate.DELIVERED]


@slow_to_start
def test_the_tally_counts_each_word_once_whichever_fail(w0, start):
    def send(tags):
        return {w0.send(1, b"word", tag=tag): tag for tag in tags}

    tally = start("tally")
    # As if the fourth had timed out, while later ones were under way.
    tags = [4, *undelivered(w0, send([1, 2, 3, *range(5, 101)]))]
    sent = send(tags)
    w0.wait_for_outcome(next(iter(sent)), PATIENCE)
    tally.kill()
    tally.wait()
    start("tally")
    while tags := undelivered(w0, sent):
        sent = send(tags)
    counts = [json.loads(record)[1] for record in w0.read_log(1, PATIENCE)]
    assert counts == list(range(1, 101))


@slow_to_start
def test_the_counter_has_each_delivered_word_through_a_crash(w0, start):
    counter = start("counter", "w1")
    sent = {w0.send(1, b"%d" % number): number for number in range(2000)}
    w0.wait_for_outcome(next(iter(sent)), PATIENCE)
    counter.kill()
    counter.wait()
    start("counter", "w1")
    failed = set(undelivered(w0, sent))
    counts = json.loads(w0.fetch(1, PATIENCE).bytes)
    assert set(counts.values()) == {1}
    assert {int(word) for word in counts} >= set(range(2000)) - failed


def test_an_outcome_covers_only_the_ids_of_its_own_track(w0, w1):
    ordinary = [w0.send(1, b"") for _ in range(3)]
    for _ in ordinary:
        take(w1)
    w0.flush(PATIENCE)
    urgent = w0.send(1, b"", urgent=True)
    (outcome,) = w0.outcomes()
    assert [id for id in [urgent, *ordinary] if outcome.first <= id <= outcome.last] == ordinary
    assert [id for id in [urgent, *ordinary] if outcome.last >= id >= outcome.first] == ordinary
    assert sorted([urgent, *ordinary]) == [*ordinary, urgent] and max(ordinary[2], urgent) == urgent
