"""Groups in the fleet file, and the ranking of owners against one written from its definition."""

import re
from pathlib import Path

import xxhash
from conftest import eventually

DEFINITION = Path(__file__).parents[2] / "docs/internals/formats/owners.md"
ZONES = {"agg-0": "a", "agg-1": "a", "agg-2": "a", "agg-3": "b", "agg-4": "b", "agg-5": "c"}


def distance(key, name):
    value = xxhash.xxh64(key.encode()).intdigest() ^ xxhash.xxh64(name.encode()).intdigest()
    value = (value ^ value >> 30) * 0xBF58476D1CE4E5B9 % 2**64
    value = (value ^ value >> 27) * 0x94D049BB133111EB % 2**64
    return value ^ value >> 31


def ranking(key):
    nearest = sorted(ZONES, key=lambda name: distance(key, name))

    def place_in_zone(name):
        return [other for other in nearest if ZONES[other] == ZONES[name]].index(name)

    return sorted(nearest, key=place_in_zone)


def members(shell, group):
    return [one["worker"] for one in shell.json(f"members {group}", None)["members"]]


def test_owners_are_ranked_as_defined(shell):
    shell.boot("--machines 1 --workers 1")
    for zone in "abc":
        shell.run(f"fleet add machine in-{zone} local --zone {zone}")
        shell.agents[zone] = shell.start(f"agent -m in-{zone}")
    for name, zone in ZONES.items():
        shell.run(f"fleet add worker {name} --on in-{zone} --group agg")
    eventually(lambda: members(shell, "agg") == list(ZONES))

    vectors = re.findall(r'\| `"(.*)"` \| `(\w+)` \| (.*) \|', DEFINITION.read_text())
    assert len(vectors) == 4
    for key, first_distance, order in vectors:
        assert distance(key, "agg-0") == int(first_distance, 16)
        assert ranking(key) == [f"agg-{number}" for number in order.split(", ")]
    for key in [key for key, _, _ in vectors] + [f"series-{number}" for number in range(12)]:
        for count in (1, 2, 4, 9):
            owners = shell.json(f"owners agg '{key}' --count {count}")["owners"]
            assert owners == ranking(key)[:count]


def test_a_file_changes_groups(shell):
    shell.boot("--machines 1 --workers 3")
    shell.run("members agg", 1)
    assert "no member" in shell.run("owners agg key", 1)
    assert "not a valid name" in shell.run("fleet mark grouped w0 --in 'a b'", None)
    shell.run("fleet mark grouped w0 w2 --in agg")
    eventually(lambda: members(shell, "agg") == ["w0", "w2"])
    shell.run("fleet mark ungrouped w0")
    eventually(lambda: members(shell, "agg") == ["w2"])
    assert shell.run("owners agg key --count 2") == "w2\n"
    assert shell.run("fleet show").count('group = "agg"') == 1
    assert members(shell, "") == ["w0", "w1", "w2"]
