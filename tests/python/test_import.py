"""An interpreter that the native module does not fit is refused before that is loaded."""

import os
import subprocess
import sys

import pytest
from conftest import PATIENCE

PROGRAM = """
import sys
try:
    import hearsay
except ImportError as error:
    print("hearsay._native" in sys.modules, error)
"""


@pytest.mark.parametrize("is_real", [False, True])
def test_a_free_threaded_interpreter_is_refused(is_real):
    if not is_real:
        command = [sys.executable, "-c", "import sys; sys.abiflags += 't'" + PROGRAM]
    elif python := os.environ.get("HEARSAY_FREE_THREADED_PYTHON"):
        command = [python, "-c", PROGRAM]
    else:
        pytest.skip("tests/python/run-on provides such an interpreter")
    said = subprocess.check_output(command, text=True, timeout=PATIENCE)
    assert said.startswith("False") and "free-threaded" in said
