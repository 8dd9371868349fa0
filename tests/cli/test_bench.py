"""The options of `bench`. Its runs are tested in tests/bench."""

import os
import shutil
import subprocess
from pathlib import Path


def test_a_missing_benchmark_program_is_named(tmp_path):
    alone = shutil.copy(Path(os.environ["HEARSAY_BIN"]) / "hearsay", tmp_path)
    result = subprocess.run([alone, "bench"], capture_output=True, text=True)
    assert result.returncode == 7
    assert f"{tmp_path}/hearsay-bench" in result.stderr


def test_an_output_that_has_no_folder_is_refused_before_the_run(shell):
    assert "missing" in shell.run("bench --seconds 3600 --output missing/result.json", code=2)
