"""The check of released formats lets additions pass, and nothing else."""

import pytest
import released

GOLDEN = released.GOLDEN.read_text()
FROZEN = {"0.5.0": list(released.facts(GOLDEN))}


def faults_after(old, new):
    assert old in GOLDEN
    current = released.facts(GOLDEN.replace(old, new))
    return list(released.faults("## 0.5.0", FROZEN, set(current)))


@pytest.mark.parametrize(
    "old, new",
    [
        ("       8      8  fleet_id", "      16      8  fleet_id"),
        ("Stamp: 16 bytes", "Stamp: 24 bytes"),
        ("Metrics, in order\n", "Metrics, in order\n  first\n"),
    ],
)
def test_a_change_is_caught(old, new):
    assert faults_after(old, new)


@pytest.mark.parametrize(
    "old, new",
    [
        ("       8      8  fleet_id", "       8      8  fleet_id\n    9999      8  spare_no_more"),
        pytest.param(GOLDEN, GOLDEN + "  last\n", id="a metric"),
    ],
)
def test_an_addition_passes(old, new):
    assert faults_after(old, new) == []


def test_a_release_must_be_frozen():
    assert list(released.faults("## 0.5.10 (not released)\n## 0.4.0", {}, set())) == []
    assert "--freeze 0.5.0" in next(released.faults("## 0.5.0 (2027-01-08)", {}, set()))
