"""Every field of every query's answer comes through as the C++ class gave it, and as in Go."""

import ctypes
import math
import os
from pathlib import Path

import pytest

import hearsay

EXPECTED = Path(__file__).parents[1] / "c/canned_answers.txt"
KIND = b"hearsay.observer"  # The capsule does not copy it.


def canned_observer():
    build = Path(os.environ["HEARSAY_PROGRAM"]).parents[1]
    pointer = ctypes.c_void_p()
    library = ctypes.CDLL(str(build / "lib/libcanned_answers.so"))
    assert library.hearsay_observer_open(None, None, ctypes.c_int64(), ctypes.byref(pointer)) == 0
    capsule = ctypes.pythonapi.PyCapsule_New
    capsule.restype = ctypes.py_object
    observer = hearsay.Observer.__new__(hearsay.Observer)
    observer._handle = capsule(pointer, KIND, None)
    return observer


def lines_of(path, value):
    if hasattr(value, "_fields"):
        assert len(value) == len(value._fields), path
        for name in value._fields:
            yield from lines_of(f"{path}.{name.replace('_', '')}", getattr(value, name))
    elif isinstance(value, list):
        for index, item in enumerate(value):
            yield from lines_of(f"{path}.{index}", item)
    elif isinstance(value, float):
        yield f"{path} " + ("unknown" if value == math.inf else f"{value * 1000:g}ms")
    elif isinstance(value, bytes):
        yield f"{path} {value.hex()}"
    elif value is not None:
        yield f"{path} {value}".lower().rstrip()


def answers_of(observer):
    return {
        "coverage": observer.coverage(),
        "fetch": observer.fetch(0),
        "find": observer.find("w"),
        "freshest": observer.freshest(0),
        "freshestall": observer.freshest_all(),
        "freshestexact": observer.freshest_exact(0),
        "group": observer.members("g"),
        "health": observer.health(),
        "knownby": observer.known_by([0], 0),
        "knows": observer.knows(0),
        "knowsthat": observer.knows(0, 0),
        "members": observer.members(),
        "owners": observer.owners("g", "key"),
        "presence": observer.presence(0),
        "silent": observer.silent(1),
        "status": observer.status(),
        "watch": observer.watch().next(),
    }


@pytest.mark.skipif(
    "libasan" in os.environ.get("LD_PRELOAD", ""),
    reason="UBSan takes a class of one module for another type than the same class of another",
)
def test_every_field_of_every_answer():
    answers = answers_of(canned_observer())
    lines = [line for name, answer in answers.items() for line in lines_of(name, answer)]
    assert sorted(lines) == EXPECTED.read_text().splitlines()
