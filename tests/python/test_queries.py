import itertools
import os
import re
import threading
from pathlib import Path

import pytest
from conftest import PATIENCE, eventually, new_fleet_file, take

import hearsay
from hearsay import Cause


@pytest.fixture
def observer(fleet):
    with hearsay.Observer(fleet, "m0") as observer:
        yield observer


def test_an_observer_learns_who_holds_what(observer, w0, w1):
    w0.send(w1.id, b"")
    stamp = take(w1).stamp

    def holders():
        w1.try_receive()  # A silent worker is left out.
        return observer.knows(1, 0).stamp >= stamp and observer.freshest(0).holders

    [holder] = eventually(holders)
    assert (holder.worker, holder.incarnation, holder.stamp) == (1, w1.incarnation, stamp)
    assert 0 <= holder.age < PATIENCE
    claim = observer.knows(1, 0)
    assert claim == hearsay.Claim(w1.incarnation, stamp, claim.age)
    assert 0 < claim.age < float("inf")
    assert observer.freshest(0, exclude={1}).holders == []
    exact = observer.freshest_exact(0, PATIENCE, exclude={1})
    assert (exact.answer.subject, exact.answer.holders, exact.unanswered) == (0, [], [])
    assert (exact.answer.coverage.doubt is hearsay.Doubt.NONE) == exact.answer.coverage.reliable
    assert [answer.subject for answer in observer.freshest_all()] == [0, 1, 2, 3]
    known = observer.known_by(iter([1, 3]), 0)
    assert (known.least.known, known.most, known.lagging) == (False, stamp, [3])


def test_freshest_answers_about_a_named_incarnation(observer, open_worker):
    reader = open_worker("w1")
    incarnations = []
    for _ in range(3):
        subject = open_worker("w0")
        incarnations.append(subject.incarnation)
        subject.send(reader.id, b"")
        take(reader)

        def is_named():
            reader.try_receive()
            return observer.freshest(0, incarnation=incarnations[-1]).readers

        eventually(is_named)
        subject.close()
    first = observer.freshest(0, incarnation=incarnations[0])
    assert (first.readers[0].stamp.incarnation, first.earlier) == (incarnations[0], 0)
    assert observer.freshest(0).earlier == incarnations[1]


def test_freshest_all_keeps_each_subjects_holders_apart(observer, open_worker):
    workers = [open_worker(f"w{index}") for index in range(4)]
    readings = {worker.id: [] for worker in workers}
    for sender, reader in itertools.permutations(workers, 2):
        sender.send(reader.id, b"")
        message = take(reader)
        readings[sender.id].insert(0, (reader.id, reader.incarnation, message.send_count))

    def settled():
        for worker in workers:
            worker.try_receive()
        answers = observer.freshest_all()
        return readings == {
            answer.subject: [
                (one.worker, one.incarnation, one.send_count) for one in answer.readers
            ]
            for answer in answers
        } and all(
            one.stamp == workers[one.worker].knows(answer.subject)
            for answer in answers
            for one in answer.holders + answer.readers
        )

    eventually(settled)


def test_a_watch_reports_a_close(observer, w1):
    eventually(lambda: observer.presence(w1.id).incarnation == w1.incarnation)
    with observer.watch() as watch:
        w1.close()
        while (change := watch.next(PATIENCE)).cause is not Cause.CLOSED:
            pass
    assert change[:3] == (hearsay.ChangeKind.WENT_SILENT, w1.id, w1.incarnation)
    expected = {0: Cause.NEVER_STARTED, 1: Cause.CLOSED, 2: Cause.NEVER_STARTED}
    expected[3] = Cause.NEVER_STARTED
    eventually(lambda: {p.worker: p.cause for p in observer.silent(0.05).workers} == expected)


def test_closing_a_watch_ends_its_loop(observer):
    watch = observer.watch()
    threading.Timer(0.2, watch.close).start()
    assert all(isinstance(change, hearsay.Change) for change in watch)


def test_members_and_status(observer, w0):
    assert observer.members()[3] == hearsay.Member(3, "w3", 1, "m1")
    w0.send(3, b"for a worker that is not running")

    def stuck_on_the_receiver():
        # Until the link is up, the obstacle is that the receiver is unreachable.
        status = observer.status()
        stuck = [channel[:3] for channel in status.stuck]
        return stuck == [(0, 3, hearsay.Obstacle.RECEIVER_NOT_RUNNING)] and status

    status = eventually(stuck_on_the_receiver)
    assert (status.machine, status.state, status.pid) == (0, "running", os.getpid())
    assert status.links[0].machine == 1
    assert [machine.machine for machine in status.machines] == [0, 1]
    assert status.queues[0].worker == 0
    assert status.metrics[0].name and status.metrics[0].help
    assert observer.coverage().machines == 2


def test_a_closed_observer_says_so(observer):
    observer.close()
    with pytest.raises(hearsay.Closed):
        observer.members()


def test_every_code_of_the_c_api_has_an_exception():
    header = (Path(__file__).parents[2] / "include/hearsay/hearsay.h").read_text()
    codes = re.search(r"HEARSAY_OK = 0,(.*?)}", header, re.S)[1]
    names = re.findall(r"HEARSAY_(\w+) =", codes)
    assert names
    for name in names:
        assert getattr(hearsay, name.title().replace("_", "")).code == name.lower()


def test_a_watch_in_a_forked_child_says_whose_it_is(parent):
    watch = parent.watch()
    if (child := os.fork()) == 0:
        try:
            watch.next(0)
        except hearsay.Forked:
            os._exit(0)
        finally:
            os._exit(1)
    assert os.waitpid(child, 0)[1] == 0


def test_a_minority_is_reliable_only_in_view(tmp_path):
    with new_fleet_file(tmp_path, machines=5) as file, hearsay.Agent(file, "m0"):
        with hearsay.Agent(file, "m1") as second, hearsay.Agent(file, "m2") as third:
            with hearsay.Observer(file, "m0") as observer:

                def reliance():
                    answers = [observer.silent(1), observer.freshest(0), *observer.freshest_all()]
                    return {(a.coverage.reliable, a.coverage.reliable_in_view) for a in answers}

                for name in ["w0", "w1"]:
                    hearsay.Worker(file, name, timeout=PATIENCE).close()
                eventually(lambda: reliance() == {(True, True)})
                third.close()
                eventually(lambda: reliance() == {(False, True)})
                second.close()
                eventually(lambda: reliance() == {(False, False)})
