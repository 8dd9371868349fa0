"""Agents start on the state folders in released/0.3.0/state, which that version wrote."""

import shutil
from pathlib import Path

RELEASED = Path(__file__).parent / "released" / "0.3.0" / "state"
FLEET_ID = "24ae328c5a061513"
EARLIER = 417266076236011


def test_what_the_last_release_saved_is_fetched_whole_and_sure(shell):
    shell.run("init --machines 3 --workers 3 --state-dir disk")
    file = shell.folder / "fleet.toml"
    file.write_text(file.read_text().replace(f'id = "{shell.fleet()["id"]}"', f'id = "{FLEET_ID}"'))
    for machine in RELEASED.iterdir():
        folder = shell.folder / "disk" / machine.name
        folder.mkdir(0o700, parents=True, exist_ok=True)
        for saved in machine.iterdir():
            shutil.copyfile(saved, folder / saved.name)
    shell.start_agents("m0", "m1", "m2")
    shell.wait_until_all_heard()

    assert shell.until("fetch w0 -m m1") == "latest"
    assert shell.until(f"fetch w0 -m m2 --incarnation {EARLIER}") == "earlier"
    assert shell.until("fetch w1 -m m0") == "x" * 5000
    shell.until("fetch w2 -m m0", 1)
    assert int(shell.json("publish --as w0 next")["stamp"]["incarnation"]) > EARLIER + 1
    assert all("empty disk" not in agent.text() for agent in shell.agents.values())
