"""The check of released formats lets additions pass, and nothing else."""

import pytest
import released

GOLDEN, HEADER = released.read_sources()
FROZEN = {"0.5.0": released.facts(GOLDEN, HEADER)}


def faults_after(old, new):
    assert old in GOLDEN + HEADER
    current = released.facts(GOLDEN.replace(old, new), HEADER.replace(old, new))
    return list(released.faults("## 0.5.0", FROZEN, set(current)))


@pytest.mark.parametrize(
    "old, new",
    [
        ("       8      8  fleet_id", "      16      8  fleet_id"),
        ("Stamp: 16 bytes", "Stamp: 24 bytes"),
        ("Metrics, in order\n", "Metrics, in order\n  first\n"),
        ("HEARSAY_EMPTY = 1", "HEARSAY_EMPTY = 99"),
        ("  HEARSAY_TRACK_URGENT,", "HEARSAY_TRACK_NEW, HEARSAY_TRACK_URGENT,"),
        ("} hearsay_stamp;", "int more; } hearsay_stamp;"),
        ("const char* hearsay_version(void);", ""),
        ("hearsay_retryable(hearsay_code code", "hearsay_retryable(hearsay_code code, int more"),
        ("typedef uint16_t hearsay_machine_id", "typedef uint32_t hearsay_machine_id"),
    ],
)
def test_a_change_is_caught(old, new):
    assert faults_after(old, new)


@pytest.mark.parametrize(
    "old, new",
    [
        ("       8      8  fleet_id", "       8      8  fleet_id\n    9999      8  spare_no_more"),
        pytest.param(GOLDEN, GOLDEN + "  last\n", id="a metric"),
        ("uint64_t reserved[4];", "uint64_t more; uint64_t reserved[3];"),
        ("} hearsay_code;", ", HEARSAY_MORE } hearsay_code;"),
        ("} hearsay_worker_options;", "int more; } hearsay_worker_options;"),
        ("void hearsay_free(", "void hearsay_more(void); void hearsay_free("),
    ],
)
def test_an_addition_passes(old, new):
    assert faults_after(old, new) == []


def test_a_release_must_be_frozen():
    assert list(released.faults("## 0.5.10 (not released)\n## 0.4.0", {}, set())) == []
    assert "--freeze 0.5.0" in next(released.faults("## 0.5.0 (2027-01-08)", {}, set()))
