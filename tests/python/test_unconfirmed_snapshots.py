import pytest
from conftest import PATIENCE

import hearsay


def test_a_snapshot_of_all_fails_after_its_entries_if_no_witnesses_confirm_them(fleet_file):
    with hearsay.Agent(fleet_file, "m0"):
        with hearsay.Agent(fleet_file, "m1"):
            with hearsay.Worker(fleet_file, "w0", timeout=PATIENCE) as worker:
                worker.wait_for_copies(worker.publish(b"text"), PATIENCE)
        with hearsay.Observer(fleet_file, machine="m0") as observer:
            workers = []
            with pytest.raises(hearsay.OutOfReach):
                for state in observer.snapshot(PATIENCE):
                    workers.append(state.worker)
            assert sorted(workers) == [0, 1, 2, 3]
            assert len(list(observer.snapshot(PATIENCE, workers=workers))) == 4
