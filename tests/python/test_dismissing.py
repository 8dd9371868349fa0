"""Each later incarnation is told of a failure again, until one dismisses it."""

import contextlib
from concurrent.futures import ThreadPoolExecutor

import pytest
from conftest import PATIENCE, run

import hearsay
from hearsay import Fate

FAILED = """
    import atexit, contextlib, hearsay
    worker = hearsay.Worker(FLEET, "w0", timeout=60)
    worker.send(3, b"", expires=0)
    with contextlib.suppress(hearsay.Undelivered):
        worker.flush()
    def act():
        (failure,) = worker.outcomes()
        if {dismisses}:
            worker.dismiss(failure)
    {ending}"""
ENDINGS = [
    "act(); worker.outcomes(); worker.outcomes()",
    "act(); worker.abandon()",
    "with worker: act()",
    "atexit.register(worker.close); act()",
    "worker.close(); act(); del worker",
    "worker.close(); act(); hearsay.Worker(FLEET, 'w0', timeout=60).close()",
]


@pytest.mark.parametrize("dismisses", [False, True])
@pytest.mark.parametrize("ending", ENDINGS)
def test_word_of_a_failure_stays_until_it_is_dismissed(fleet, open_worker, ending, dismisses):
    run(fleet, FAILED.format(dismisses=dismisses, ending=ending))
    told = [outcome.fate for outcome in open_worker("w0").outcomes()]
    assert told == ([] if dismisses else [Fate.NOT_DELIVERED])


def fail_one(worker):
    worker.send(3, b"", expires=0)
    with contextlib.suppress(hearsay.Undelivered):
        worker.flush(PATIENCE)
    (failure,) = worker.outcomes()
    return failure


def test_any_thread_of_a_successor_may_dismiss_it(w0, w1, open_worker):
    failure = fail_one(w0)
    w0.close()
    with pytest.raises(hearsay.InvalidArgument):
        w1.dismiss(failure)
    with open_worker("w0") as heir, ThreadPoolExecutor() as pool:
        pool.submit(heir.dismiss, *heir.outcomes()).result()
    assert open_worker("w0").outcomes() == []


def test_failures_that_are_never_dismissed_are_told_as_lost(open_worker):
    for dismisses in (False, True):
        with open_worker("w0") as worker:
            if dismisses:
                worker.dismiss_lost_outcomes()
            assert worker.earlier_outcomes_lost
    with open_worker("w0") as worker:
        assert not worker.earlier_outcomes_lost
        for _ in range(1100):
            fail_one(worker)
    with open_worker("w0") as worker:
        assert worker.earlier_outcomes_lost and len(worker.outcomes()) == 512
