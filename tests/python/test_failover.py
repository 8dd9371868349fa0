import asyncio
from contextlib import ExitStack

import pytest
import tomllib
from conftest import PATIENCE, eventually, new_fleet_file

import hearsay


def save(worker, state):
    worker.wait_for_copies(worker.publish(state), PATIENCE)


def test_a_worker_is_taken_over_while_it_runs_and_saves_nothing_more(tmp_path):
    with new_fleet_file(tmp_path, machines=4) as file, ExitStack() as stack:
        agents = [stack.enter_context(hearsay.Agent(file, f"m{index}")) for index in range(4)]
        old = hearsay.Worker(file, "w0", timeout=PATIENCE)
        assert not old.resume(PATIENCE).stamp.known
        save(old, b"saved")
        agents[0].stop()
        agents[0].wait()
        unsaved = old.publish(b"unsaved")

        there = tomllib.loads(file.read_text())["run_dir"] + "/m1"
        new = hearsay.Worker(there, "w0", timeout=PATIENCE, join=True, take_over=True)
        assert new.resume(PATIENCE).bytes == b"saved"
        save(new, b"later")
        stack.enter_context(hearsay.Agent(file, "m0"))
        with pytest.raises(hearsay.Evicted, match="moved"):
            old.wait_for_copies(unsaved, PATIENCE)
        with pytest.raises(hearsay.Evicted):
            old.publish(b"too late")
        assert new.resume(PATIENCE).bytes == b"later"
        new.close(PATIENCE)


@pytest.mark.parametrize("is_async", [False, True])
def test_a_resume_waits_until_its_fetch_is_sure(fleet_file, is_async):
    async def resume_in_task(timeout):
        async with hearsay.AsyncWorker(fleet_file, "w0", timeout=PATIENCE) as worker:
            return await worker.resume(timeout)

    def resume(timeout):
        if is_async:
            return asyncio.run(resume_in_task(timeout))
        with hearsay.Worker(fleet_file, "w0", timeout=PATIENCE) as worker:
            return worker.resume(timeout)

    def says_why_it_waits():
        with pytest.raises(hearsay.TimedOut) as raised:
            resume(2)
        return "too_few_witnesses" in str(raised.value)

    with hearsay.Agent(fleet_file, "m0"):
        with hearsay.Agent(fleet_file, "m1"):
            with hearsay.Worker(fleet_file, "w0", timeout=PATIENCE) as worker:
                save(worker, b"saved")
        eventually(says_why_it_waits)
        with hearsay.Agent(fleet_file, "m1"):
            assert resume(PATIENCE).bytes == b"saved"
