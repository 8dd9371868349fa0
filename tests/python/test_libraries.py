"""What a library catches, as its pool does for a job, the program has not dealt with."""

import runpy

import pytest
from conftest import PATIENCE, fates

from hearsay import Fate

POOL = """
def run(job):
    try:
        job()
    except Exception:
        pass

def run_all(*jobs):
    for job in jobs:
        run(job)
"""
JOBS = f"""
def make(worker):
    return lambda: worker.receive({PATIENCE}) and 1 / 0, lambda: worker.receive({PATIENCE})
"""


def load(folder, module, source):
    file = folder / (module.replace(".", "/") + ".py")
    file.parent.mkdir(parents=True, exist_ok=True)
    file.write_text(source)
    return runpy.run_path(str(file), run_name=module)


@pytest.mark.parametrize(
    "catchers_folder, catcher, receivers_folder, receiver, fate",
    [
        ("site-packages", "pools.threads", "app", "jobs", Fate.UNKNOWN),
        ("site-packages", "pools", "site-packages", "shop.jobs", Fate.UNKNOWN),
        ("dist-packages", "pools", "dist-packages", "jobs", Fate.UNKNOWN),
        ("vendor", "pools", "app", "jobs", Fate.UNKNOWN),
        ("app", "service", "app", "shop.jobs", Fate.DELIVERED),
        ("site-packages", "shop.service", "site-packages", "shop.jobs", Fate.DELIVERED),
        ("app", "__main__", "site-packages", "shop.jobs", Fate.DELIVERED),
    ],
)
def test_the_next_receive_confirms_only_what_the_program_itself_has_caught(
    w0, w1, tmp_path, catchers_folder, catcher, receivers_folder, receiver, fate
):
    run_all = load(tmp_path / catchers_folder, catcher, POOL)["run_all"]
    jobs = load(tmp_path / receivers_folder, receiver, JOBS)["make"](w1)
    w0.send_to_all([1, 1], b"")
    run_all(*jobs)
    w1.close()
    assert fates(w0)[0] == fate
