"""The check of the ABI refuses each kind of change under a released soname, and nothing else."""

import shutil
from collections.abc import Callable
from pathlib import Path

import abi
import pytest

SONAME = "libhearsay.so.0.5"
Edit = Callable[[str, str], tuple[Path, Path]]


@pytest.fixture
def edit(tmp_path: Path) -> Edit:
    """Gives the headers of a release, and a copy of them with one text replaced."""

    def replace(old: str, new: str) -> tuple[Path, Path]:
        before, after = tmp_path / "before", tmp_path / "after"
        shutil.unpack_archive(abi.RELEASED / f"3cb2bf44-{SONAME}.tar.gz", before)
        shutil.copytree(before, after)
        headers = [header for header in after.glob("hearsay/*") if old in header.read_text()]
        assert len(headers) == 1
        headers[0].write_text(headers[0].read_text().replace(old, new))
        return before, after

    return replace


def test_a_grown_result_needs_a_new_soname(edit: Edit) -> None:
    _, after = edit("struct Health {", "struct Health { std::vector<int> more;")
    assert "hearsay::Health" in "".join(abi.faults(SONAME, after))
    assert abi.faults("libhearsay.so.5", after) == []


def test_a_changed_c_call_needs_a_new_soname(edit: Edit) -> None:
    _, after = edit("void hearsay_free(", "int hearsay_free(")
    assert "hearsay_free" in "".join(abi.faults(SONAME, after))


def test_comments_and_new_types_do_not(edit: Edit) -> None:
    _, after = edit("struct Health {", "struct More { int more; };\n\n// More.\nstruct Health {")
    assert abi.faults(SONAME, after) == []


def test_two_methods_that_swap_places_are_caught(edit: Edit) -> None:
    _, after = edit(
        "class Queries {", "class Queries { virtual void a() = 0; virtual void b() = 0;"
    )
    swapped = shutil.copytree(after, after.with_name("swapped"))
    header = swapped / "hearsay/observer.hpp"
    text = header.read_text().replace(
        "void a() = 0; virtual void b()", "void b() = 0; virtual void a()"
    )
    header.write_text(text)
    assert "vtable offset" in "".join(abi.cpp_changes(after, swapped))


@pytest.mark.parametrize(
    "old, new",
    [
        ("struct WorkerOptions {", "struct WorkerOptions { int more = 0;"),
        ("struct Reply {", "struct Reply { int more = 0;"),
        ("kCapacity = 4", "kCapacity = 5"),
        ("  never_started,", "  more, never_started,"),
        ("    went_silent,", "    more, went_silent,"),
        ("class Queries {", "class Queries { virtual void more() = 0;"),
        ("virtual Stepwise& stepwise()", "virtual Stepwise& stepwise(int more = 0)"),
        ("virtual Result<> wait_for_copies(", "virtual Result<Stamp> wait_for_copies("),
        ("Result<std::unique_ptr<Agent>> start(", "std::unique_ptr<Agent> start("),
    ],
)
def test_a_change_of_cpp_is_caught(edit: Edit, old: str, new: str) -> None:
    assert "changes summary" in "".join(abi.cpp_changes(*edit(old, new)))


@pytest.mark.parametrize(
    "old, new",
    [
        ("HEARSAY_EMPTY = 1", "HEARSAY_EMPTY = 99"),
        ("  HEARSAY_TRACK_URGENT,", "HEARSAY_TRACK_NEW, HEARSAY_TRACK_URGENT,"),
        ("} hearsay_stamp;", "int more; } hearsay_stamp;"),
        ("const char* hearsay_version(void);", ""),
        ("hearsay_retryable(hearsay_code code", "hearsay_retryable(hearsay_code code, int more"),
        ("typedef uint16_t hearsay_machine_id", "typedef uint32_t hearsay_machine_id"),
    ],
)
def test_a_change_of_c_is_caught(edit: Edit, old: str, new: str) -> None:
    assert abi.c_changes(*edit(old, new))


@pytest.mark.parametrize(
    "old, new",
    [
        ("uint64_t reserved[4];", "uint64_t more; uint64_t reserved[3];"),
        ("} hearsay_code;", ", HEARSAY_MORE } hearsay_code;"),
        ("} hearsay_worker_options;", "int more; } hearsay_worker_options;"),
        ("void hearsay_free(", "void hearsay_more(void); void hearsay_free("),
    ],
)
def test_an_addition_to_c_passes(edit: Edit, old: str, new: str) -> None:
    assert abi.c_changes(*edit(old, new)) == []
